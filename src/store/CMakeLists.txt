sidewinder_add_library(store
  DEPENDS sidewinder_base proto_store absl::node_hash_map PkgConfig::xxhash
  TEST_DEPENDS sidewinder_simulated proto_replica
  TEST_SHARDS 6)
