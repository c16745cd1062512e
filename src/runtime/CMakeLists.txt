pkg_check_modules(uring REQUIRED IMPORTED_TARGET GLOBAL liburing)
sidewinder_add_library(runtime DEPENDS sidewinder_base PkgConfig::uring OpenSSL::SSL)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  target_link_libraries(sidewinder_runtime PRIVATE IPSec_MB)
  # intel-ipsec-mb.h defines macros, such as SHA1, that conflict with OpenSSL.
  set_source_files_properties(aes_gcm.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
endif()
