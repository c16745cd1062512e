#include "dashboard/dashboard.h"

#include <gmock/gmock.h>
#include <httplib.h>

#include <latch>
#include <thread>

#include "tests/support/temporary_directory.h"
#include "tests/unit/service/loopback_address.h"

namespace sidewinder {
namespace {

namespace admin = pb::admin;
using testing::HasSubstr;

DashboardSource MakeSource() {
  return {[] { return admin::ClusterStatus(); }, [](const auto&) { return admin::ListServersReply(); },
          [](const admin::ListVolumesRequest& request, bool asks_hosts) {
            admin::ListVolumesReply reply;
            reply.add_volumes()->set_name(request.ShortDebugString() + (asks_hosts ? " live" : " cached"));
            reply.set_match_count(request.host().empty() ? 60'000 : 15);
            return reply;
          },
          [](const auto&) { return absl::UnavailableError("etcd is down"); }};
}

TEST(DashboardTest, RequiresCredentialsOffLoopback) {
  const TemporaryDirectory directory;
  const auto get_error = [&](const std::string& text) {
    ConfigReader reader(directory.WriteFile("a.toml", text));
    ReadDashboardConfig(reader);
    return std::string(reader.Finish().message());
  };
  EXPECT_EQ(get_error("dashboard_address = '127.0.0.1:1'"), "");
  EXPECT_THAT(get_error("dashboard_address = '0.0.0.0:1'"), HasSubstr("must be a loopback address"));
  const std::string with_file = "dashboard_address = '0.0.0.0:1'\ndashboard_credentials_file = 'secret'";
  EXPECT_THAT(get_error(with_file), HasSubstr("No such file"));
  directory.WriteFile("secret", "user:\n");
  EXPECT_THAT(get_error(with_file), HasSubstr("USER:PASSWORD"));
  directory.WriteFile("secret", "user:password\n");
  EXPECT_EQ(get_error(with_file), "");
}

TEST(DashboardTest, CredentialsFileMayHaveAByteOrderMark) {
  const TemporaryDirectory directory;
  directory.WriteFile("secret", "\xef\xbb\xbfuser:password\r\n");
  ConfigReader reader(directory.WriteFile("a.toml", "dashboard_credentials_file = 'secret'"));
  EXPECT_EQ(ReadDashboardConfig(reader).credentials, "user:password");
}

TEST(DashboardTest, ChecksCredentials) {
  const DashboardConfig config{AllocateLoopbackAddress(), "user:password"};
  const auto dashboard = StartDashboard(config, MakeSource()).value();
  httplib::Client client("http://" + config.address);
  EXPECT_EQ(client.Get("/snapshot")->status, 401);
  client.set_basic_auth("user", "passw0rd");
  EXPECT_EQ(client.Get("/snapshot")->status, 401);
  client.set_basic_auth("user", "password");
  EXPECT_EQ(client.Get("/snapshot")->status, 200);
}

TEST(DashboardTest, AsksHostsOnlyForShortListsOrToSortByActivity) {
  const DashboardConfig config{AllocateLoopbackAddress()};
  const auto dashboard = StartDashboard(config, MakeSource()).value();
  httplib::Client client("http://" + config.address);
  EXPECT_THAT(client.Get("/volumes")->body, HasSubstr(" cached"));
  EXPECT_THAT(client.Get("/volumes?state=all&offset=200")->body, HasSubstr("offset: 200 cached"));
  EXPECT_THAT(client.Get("/volumes?state=all&host=host0")->body, HasSubstr(" live"));
  EXPECT_THAT(client.Get("/volumes?state=all&sort=iops")->body, HasSubstr(" live"));
  EXPECT_EQ(client.Get("/volumes?offset=-1")->status, 400);
  EXPECT_EQ(client.Get("/volumes?sort=other")->status, 400);
}

TEST(DashboardTest, ListThatAsksAllHostsDelaysNoOtherQuery) {
  std::latch list_started(1);
  std::latch list_released(1);
  DashboardSource source = MakeSource();
  source.list_volumes = [&](const admin::ListVolumesRequest& request, bool asks_hosts) {
    if (asks_hosts && request.server().empty()) {
      list_started.count_down();
      list_released.wait();
    }
    return admin::ListVolumesReply();
  };
  const DashboardConfig config{AllocateLoopbackAddress()};
  const auto dashboard = StartDashboard(config, source).value();
  const std::jthread viewer([&] { httplib::Client("http://" + config.address).Get("/volumes?sort=iops"); });
  list_started.wait();
  httplib::Client client("http://" + config.address);
  for (const char* path : {"/snapshot", "/volumes", "/volumes?server=server0&sort=iops"}) {
    const httplib::Result result = client.Get(path);
    EXPECT_TRUE(result && result->status == 200) << path;
  }
  list_released.count_down();
}

TEST(DashboardTest, ServesBoundedSnapshotOnlyToLoopbackNames) {
  const DashboardConfig config{AllocateLoopbackAddress()};
  const auto dashboard = StartDashboard(config, MakeSource()).value();
  httplib::Client client("http://" + config.address);
  EXPECT_THAT(client.Get("/volumes?state=healthy")->body,
              testing::AllOf(HasSubstr("HEALTHY"), HasSubstr("limit: 100")));
  EXPECT_THAT(client.Get("/snapshot")->body, HasSubstr("\"events\":null"));
  EXPECT_EQ(client.Get("/volumes?state=other")->status, 400);
  EXPECT_EQ(client.Get("/", {{"Host", "localhost"}})->status, 200);
  EXPECT_EQ(client.Get("/snapshot", {{"Host", "other.example"}})->status, 403);
}

}  // namespace
}  // namespace sidewinder
