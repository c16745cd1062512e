#include "mirror/mirror_config.h"

#include <gmock/gmock.h>

namespace sidewinder {
namespace {

TEST(MirrorConfigTest, RefusesValuesThatBreakAPromise) {
  EXPECT_EQ(ValidateMirrorConfig({}), absl::OkStatus());
  EXPECT_THAT(ValidateMirrorConfig({.stall_timeout = 300ms}).ToString(),
              testing::HasSubstr("stall_timeout=300ms"));
  EXPECT_THAT(ValidateMirrorConfig({.request_deadline = 2s}).ToString(),
              testing::HasSubstr("request_deadline=2000ms"));
}

}  // namespace
}  // namespace sidewinder
