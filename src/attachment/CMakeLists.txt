sidewinder_add_library(attachment
  DEPENDS sidewinder_base sidewinder_mirror proto_host spdlog::spdlog
  TEST_DEPENDS sidewinder_simulated)
