sidewinder_add_library(policy DEPENDS sidewinder_protocol proto_records proto_admin PkgConfig::xxhash
  TEST_DEPENDS sidewinder_world)
