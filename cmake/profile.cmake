# Profile-guided optimization saves 7-12% of the CPU time per request (journal/cpu-per-request.md). It is off by
# default because it builds twice and runs a cluster. Use it, through `./sw optimize`, for a large fleet.
set(SIDEWINDER_PROFILE "" CACHE STRING "Phase of profile-guided optimization: generate, use or empty")
if(SIDEWINDER_PROFILE STREQUAL generate)
  add_compile_options(-fprofile-generate -fprofile-update=atomic)
  add_link_options(-fprofile-generate -Wl,--undefined=__gcov_dump)
elseif(SIDEWINDER_PROFILE STREQUAL use)
  # With partial training, code that the cluster did not run, such as a resync, is still optimized for speed.
  add_compile_options(-fprofile-use -fprofile-correction -fprofile-partial-training -Wno-missing-profile -fno-plt)
  set(CMAKE_INTERPROCEDURAL_OPTIMIZATION ON)
endif()
