#include "frontend/vhost_user/inflight_log.h"

#include <gmock/gmock.h>

namespace sidewinder::vhost_user {
namespace {

using testing::ElementsAre;

TEST(InflightLogTest, UsedIndexDecidesAboutACompletionThatACrashInterrupted) {
  constexpr uint16_t kQueueSize = 8;
  constexpr uint16_t kUsedIndex = UINT16_MAX;
  const SharedMapping mapping =
      MapFileRegion(CreateSealedMemoryFile(kBlockSize).value(), {.size = kBlockSize}).value();
  InflightLog log(mapping, kQueueSize, 0);
  EXPECT_THAT(log.Recover(kUsedIndex), ElementsAre());
  log.RecordStart(5);
  log.RecordStart(3);
  log.PrepareCompletion(3);

  EXPECT_THAT(InflightLog(mapping, kQueueSize, 1).Recover(kUsedIndex), ElementsAre());
  EXPECT_THAT(InflightLog(mapping, kQueueSize, 0).Recover(kUsedIndex), ElementsAre(5, 3));
  EXPECT_THAT(InflightLog(mapping, kQueueSize, 0).Recover(0), ElementsAre(5));
}

}  // namespace
}  // namespace sidewinder::vhost_user
