# Libraries that several components use. A component finds its other libraries itself.
find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(Protobuf REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(CLI11 REQUIRED)
find_package(GTest REQUIRED)
pkg_check_modules(grpc REQUIRED IMPORTED_TARGET grpc++)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)

# Link into executables on the data path. Sanitizers bring their own allocator.
add_library(sidewinder_allocator INTERFACE)
if(NOT SIDEWINDER_SANITIZERS)
  target_link_libraries(sidewinder_allocator INTERFACE jemalloc)
endif()
