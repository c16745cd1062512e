pkg_check_modules(libnbd REQUIRED IMPORTED_TARGET libnbd)
sidewinder_add_library(load
  DEPENDS sidewinder_vhost_driver PkgConfig::libnbd PkgConfig::xxhash nlohmann_json::nlohmann_json)

add_executable(sidewinder-load main.cc)
target_link_libraries(sidewinder-load PRIVATE sidewinder_load sidewinder_allocator CLI11::CLI11)
install(TARGETS sidewinder-load)
