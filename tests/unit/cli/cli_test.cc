#include <gmock/gmock.h>

#include <csignal>

#include "cli/cluster/process.h"
#include "cli/guest_arguments.h"
#include "cli/output.h"
#include "cli/progress.h"
#include "service/files.h"
#include "tests/support/temporary_directory.h"

namespace sidewinder {
namespace {

using testing::HasSubstr;

TEST(GuestArgumentsTest, EscapesSocketPaths) {
  const std::string path = "/a,b <'&>";
  pb::admin::Endpoint endpoint;
  endpoint.set_nbd_socket_path(path);
  endpoint.set_vhost_user_socket_path(path);
  for (const bool prefers_nbd : {false, true}) {
    const GuestConfiguration guest =
        ConfigureGuest({}, endpoint, {.prefers_nbd = prefers_nbd, .libvirt_version = {9, 2}});
    EXPECT_THAT(guest.qemu_arguments[1], HasSubstr("path=/a,,b <'&>,"));
    EXPECT_THAT(guest.libvirt_xml, HasSubstr("'/a,b &lt;&apos;&amp;&gt;'"));
  }
  EXPECT_EQ(JoinShellWords({"-a", "b=c,d", "$x 'y'", ""}), R"(-a b=c,d '$x '\''y'\''' '')");
}

TEST(GuestArgumentsTest, ReconnectOptionFollowsQemuVersion) {
  for (const auto& [text, option] : {std::pair{"7.2.22", ",reconnect=1"},
                                     {"9.1", ",reconnect=1"},
                                     {"10.2", ",reconnect-ms=1000"},
                                     {"11", ",reconnect-ms=1000"}}) {
    const Hypervisor hypervisor{.prefers_nbd = false, .qemu_version = ParseProgramVersion("", text).value()};
    EXPECT_THAT(ConfigureGuest({}, {}, hypervisor).qemu_arguments[1], testing::EndsWith(option));
  }
  for (const char* text : {"", "9.", "v9", "-1"}) EXPECT_FALSE(ParseProgramVersion("", text).ok());
}

TEST(OutputTest, AlignsColoredCells) {
  EXPECT_EQ(FormatTable({{"STATE", "N"}, {}, {"\033[32mup\033[39m", "1"}}),
            "STATE  N\n\n\033[32mup\033[39m     1");
}

TEST(CompletionEstimatorTest, ExtrapolatesAndRestartsAfterIncrease) {
  CompletionEstimator estimator;
  EXPECT_EQ(estimator.AddSample(MonotonicTime(0s), 0), std::nullopt);
  EXPECT_EQ(estimator.AddSample(MonotonicTime(1s), 100), std::nullopt);
  EXPECT_EQ(estimator.AddSample(MonotonicTime(3s), 80), 8s);
  EXPECT_EQ(estimator.AddSample(MonotonicTime(10min), 80), std::nullopt);
}

TEST(DaemonProcessTest, IgnoresReusedPid) {
  const TemporaryDirectory directory;
  const std::filesystem::path pid_file = directory.path() / "pid";
  ASSERT_EQ(DaemonProcess::Start({"sleep", "60"}, pid_file, directory.path() / "log"), absl::OkStatus());
  const DaemonProcess process = DaemonProcess::Find(pid_file).value();

  std::string other_start_time = ReadFile(pid_file).value();
  other_start_time.insert(other_start_time.find('\n') + 1, "1");
  EXPECT_FALSE(DaemonProcess::Find(directory.WriteFile("old", other_start_time)));
  EXPECT_FALSE(DaemonProcess::Find(directory.WriteFile("empty", "")));

  process.SendSignal(SIGKILL);
  ASSERT_TRUE(process.WaitForExit(std::chrono::steady_clock::now() + 60s));
  EXPECT_FALSE(DaemonProcess::Find(pid_file));
}

}  // namespace
}  // namespace sidewinder
