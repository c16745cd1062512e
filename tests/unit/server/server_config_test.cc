#include "server/server_config.h"

#include <gmock/gmock.h>

#include "fmt/format.h"
#include "tests/support/temporary_directory.h"

namespace sidewinder {
namespace {

absl::StatusOr<ServerConfig> ParseConfig(const std::string& lines) {
  return ReadServerConfig(TemporaryDirectory().WriteFile("server.toml", R"(
    name = "server0"
    listen_address = "127.0.0.1:1"
    data_listen_address = "127.0.0.1:2"
    controllers = ["127.0.0.1:3"]
    transport = "plaintext"
  )" + lines));
}

TEST(ServerConfigTest, DefaultsAreSafe) {
  const auto config = ParseConfig("disks = ['a']");
  ASSERT_TRUE(config.ok()) << config.status();
  EXPECT_FALSE(config->fault_injection);
  EXPECT_FALSE(config->simulate_power_loss);
  EXPECT_EQ(config->create_disk_size, 0u);
  EXPECT_EQ(config->replica.background_fraction, 0.2);
  EXPECT_EQ(config->failure_domain, "server0");
}

TEST(ServerConfigTest, ErrorsNameTheKey) {
  EXPECT_THAT(ParseConfig("").status().ToString(), testing::HasSubstr("disks"));
  EXPECT_THAT(ParseConfig("disks = ['a', 'a']").status().ToString(), testing::HasSubstr("disks[1]"));
  for (const auto& [key, value] : {std::pair{"bandwidth", "'1K'"},
                                   {"background_fraction", "1.5"},
                                   {"probe_interval", "'0ms'"},
                                   {"create_disk_size", "1000"},
                                   {"admission_order", "'random'"},
                                   {"unknown_key", "1"}}) {
    EXPECT_THAT(ParseConfig(fmt::format("disks = ['a']\n{} = {}", key, value)).status().ToString(),
                testing::HasSubstr(key));
  }
}

}  // namespace
}  // namespace sidewinder
