#include "server/access_control.h"

#include <gmock/gmock.h>

#include "tests/unit/service/test_credentials.h"

namespace sidewinder {
namespace {

TEST(AccessControlTest, LimitsTheDataConnectionsOfEachHost) {
  const TestAuthority authority;
  NodeConfig config;
  config.tls = authority.IssueFiles({"server0", Role::kServer});
  AccessControl access(config);
  std::vector<std::unique_ptr<HostPeer>> peers(AccessControl::kMaxHostConnectionCount);
  for (auto& peer : peers) peer = access.CreatePeer("host0").value();

  EXPECT_TRUE(absl::IsResourceExhausted(access.CreatePeer("host0").status()));
  EXPECT_THAT(access.PeekEvents(), testing::SizeIs(1));
  EXPECT_TRUE(access.CreatePeer("host1").ok());
  peers.pop_back();
  EXPECT_TRUE(access.CreatePeer("host0").ok());
}

}  // namespace
}  // namespace sidewinder
