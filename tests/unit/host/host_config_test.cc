#include "host/host_config.h"

#include <gmock/gmock.h>

#include "tests/support/temporary_directory.h"

namespace sidewinder {
namespace {

absl::StatusOr<HostConfig> LoadWithKeys(const std::string& keys) {
  return ReadHostConfig(TemporaryDirectory().WriteFile("host.toml", R"(
    name = "host0"
    listen_address = "127.0.0.1:7410"
    controllers = ["127.0.0.1:7400"]
    transport = "plaintext"
  )" + keys));
}

TEST(HostConfigTest, ReadsMirrorKeysAndKeepsDefaults) {
  const HostConfig config = LoadWithKeys("[mirror]\nstall_timeout = '700ms'").value();
  EXPECT_EQ(config.mirror.stall_timeout, 700ms);
  EXPECT_EQ(config.mirror.request_deadline, MirrorConfig().request_deadline);
}

TEST(HostConfigTest, ErrorNamesInvalidKey) {
  const std::pair<std::string, std::string> cases[] = {
      {"data_threads = 0", "data_threads"},
      {"mirror.stall_timout = '1s'", "stall_timout"},
      {"mirror.stall_timeout = '5s'", "stall_timeout"},
      {"mirror.ejection_witness = 'etcd'", "ejection_witness"},
      {"socket_group = 'no-such-group'", "socket_group"},
      {"socket_directory = '/" + std::string(kMaxSocketDirectoryLength, 'x') + "'", "socket_directory"},
  };
  for (const auto& [keys, expected_text] : cases) {
    EXPECT_THAT(LoadWithKeys(keys).status().ToString(), testing::HasSubstr(expected_text));
  }
}

}  // namespace
}  // namespace sidewinder
