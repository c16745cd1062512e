sidewinder_add_library(replica
  DEPENDS sidewinder_protocol sidewinder_store proto_access proto_replica proto_server PkgConfig::xxhash
          spdlog::spdlog
  TEST_DEPENDS sidewinder_simulated sidewinder_disk)
