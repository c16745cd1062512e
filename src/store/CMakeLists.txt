sidewinder_add_library(store
  DEPENDS sidewinder_base proto_store absl::node_hash_map PkgConfig::xxhash
  TEST_DEPENDS sidewinder_simulated proto_replica
  TEST_SHARDS 6)
# The store counts the bits of its masks several times per request. Without the flag, each count is a call.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  target_compile_options(sidewinder_store PRIVATE -mpopcnt)
endif()
