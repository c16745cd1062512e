pkg_check_modules(toml REQUIRED IMPORTED_TARGET GLOBAL tomlplusplus)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
sidewinder_add_library(service
  DEPENDS sidewinder_runtime sidewinder_version
          PkgConfig::grpc PkgConfig::toml PkgConfig::httplib prometheus-cpp-core OpenSSL::SSL
          absl::synchronization protobuf::libprotobuf nlohmann_json::nlohmann_json
          grpc_access proto_event proto_node PkgConfig::xxhash
  TEST_DEPENDS grpc_server)
# Only shared libraries refer to monotonic_waits.cc and request_meter.cc.
target_link_options(sidewinder_service INTERFACE LINKER:--undefined=gpr_cv_wait LINKER:--undefined=SSL_read)
