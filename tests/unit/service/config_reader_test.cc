#include "service/config_reader.h"

#include <gmock/gmock.h>

#include "service/node_config.h"
#include "tests/support/temporary_directory.h"

namespace sidewinder {
namespace {

using testing::HasSubstr;

class ConfigReaderTest : public testing::Test {
 protected:
  std::string GetError(const std::string& text) {
    ConfigReader reader(directory_.WriteFile("a.toml", text));
    reader.GetDuration("mirror.stall_timeout", 1s);
    reader.GetInteger("threads", 1, 8, 1);
    for (size_t index = 0; index < reader.GetArraySize("disks"); ++index) {
      reader.GetPath("disks[" + std::to_string(index) + "].path");
    }
    return std::string(reader.Finish().message());
  }

  std::string GetNodeError(const std::string& text) {
    ConfigReader reader(directory_.WriteFile("a.toml", "name = 'host0'\ncontrollers = ['[::1]:1']\n" + text));
    ReadNodeConfig(reader, Role::kHost);
    return std::string(reader.Finish().message());
  }

  TemporaryDirectory directory_;
};

TEST_F(ConfigReaderTest, ReadsTypedValuesAndDefaults) {
  ConfigReader reader(directory_.WriteFile("a.toml", "a = '1K'\nb = 512\nc = 2\n[[disks]]\npath = 'x y'\n"));
  EXPECT_EQ(reader.GetSize("a"), 1024);
  EXPECT_EQ(reader.GetRate("b"), 512);
  EXPECT_EQ(reader.GetNumber("c", 0, 3), 2.0);
  EXPECT_EQ(reader.GetDuration("absent", 3s), 3s);
  EXPECT_EQ(reader.GetArraySize("disks"), 1);
  EXPECT_EQ(reader.GetPath("disks[0].path"), directory_.path() / "x y");
  EXPECT_EQ(reader.Finish(), absl::OkStatus());
}

TEST_F(ConfigReaderTest, NamesFileKeyAndValue) {
  EXPECT_EQ(GetError("[mirror]\n"), "");
  EXPECT_THAT(GetError("[mirror]\nstall_timeout = 600"), HasSubstr("a.toml:2: mirror.stall_timeout = 600"));
  EXPECT_THAT(GetError("threads = 9"), HasSubstr("threads = 9: must be an integer from 1 to 8"));
  EXPECT_THAT(GetError("mirror = 3"), HasSubstr("mirror = 3: must be a table"));
  EXPECT_THAT(GetError("\nthreads = = 1"), HasSubstr("a.toml:2:"));
  EXPECT_THAT(ConfigReader(directory_.path() / "absent").Finish().ToString(),
              HasSubstr("absent: No such file"));
}

TEST_F(ConfigReaderTest, RejectsUnknownKeys) {
  EXPECT_THAT(GetError("[mirror]\nstall = '1s'"), HasSubstr("a.toml:2: unknown key mirror.stall"));
  EXPECT_THAT(GetError("'mirror.stall_timeout' = '1s'"), HasSubstr("unknown key"));
  EXPECT_THAT(GetError("[[disks]]\npth = 'a'"),
              testing::AllOf(HasSubstr("disks[0].path is required"), HasSubstr("unknown key disks[0].pth")));
}

TEST_F(ConfigReaderTest, RequiresExplicitPlaintextAndReachableAddress) {
  EXPECT_EQ(GetNodeError("listen_address = 'a:1'\ntransport = 'plaintext'"), "");
  EXPECT_THAT(GetNodeError("listen_address = 'a:1'"), HasSubstr("tls is required"));
  EXPECT_THAT(GetNodeError("listen_address = '0.0.0.0:1'"), HasSubstr("advertise_address must be"));
  EXPECT_THAT(GetNodeError("listen_address = 'a:65536'"), HasSubstr("\"a:65536\" is not an address"));
}

}  // namespace
}  // namespace sidewinder
