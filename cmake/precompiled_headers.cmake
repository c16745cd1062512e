# The sanitizer builds share one precompiled header of the libraries; see journal/test-duration.md. The release
# build has none, so it still detects a missing #include. Include this file after every target is defined.
add_library(precompiled_header OBJECT ${PROJECT_BINARY_DIR}/precompiled_header.cc)
file(CONFIGURE OUTPUT precompiled_header.cc CONTENT "")
set(precompiled_libraries spdlog::spdlog GTest::gmock)
target_link_libraries(precompiled_header PRIVATE ${precompiled_libraries})
target_precompile_headers(precompiled_header PRIVATE
  <algorithm> <chrono> <deque> <filesystem> <functional> <list> <map> <random> <set> <span> <thread>
  <absl/container/btree_map.h> <absl/container/flat_hash_map.h> <absl/functional/any_invocable.h>
  <absl/status/statusor.h> <fmt/format.h> <gmock/gmock.h> <google/protobuf/extension_set.h>
  <google/protobuf/message.h> <spdlog/spdlog.h>)

function(reuse_precompiled_header directory)
  get_directory_property(subdirectories DIRECTORY ${directory} SUBDIRECTORIES)
  foreach(subdirectory IN LISTS subdirectories)
    reuse_precompiled_header(${subdirectory})
    get_directory_property(targets DIRECTORY ${subdirectory} BUILDSYSTEM_TARGETS)
    foreach(target IN LISTS targets)
      set_property(TARGET ${target} APPEND PROPERTY LINK_LIBRARIES ${precompiled_libraries})
      target_precompile_headers(${target} REUSE_FROM precompiled_header)
    endforeach()
  endforeach()
endfunction()
reuse_precompiled_header(${PROJECT_SOURCE_DIR})
