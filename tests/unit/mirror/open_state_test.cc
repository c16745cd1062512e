#include "mirror/membership/open_state.h"

#include <gtest/gtest.h>

#include "protocol/messages.h"

namespace sidewinder {
namespace {

const WriteMark kWrittenMount{MakeMountId(1, 7), 1 << 16};
const WriteMark kEmptyMount{MakeMountId(5, 8), 0};
const WriteMark kReadOnlyMount{MakeReadOnlyMountId(kEmptyMount), 0};

WriteMark GetMarkOfOpen(const std::vector<WriteMark>& mount_history, bool has_replayed_write) {
  pb::OpenReply reply;
  for (const WriteMark& mark : mount_history) *reply.add_mount_history() = EncodeMark(mark);
  if (has_replayed_write) reply.mutable_replayed_writes()->add_writes()->set_length(kBlockSize);
  OpenState state(/*replica_id=*/1);
  state.RecordOpen(reply);
  return state.GetOpenMark();
}

TEST(OpenStateTest, WritableMountGivesItsOwnMark) {
  EXPECT_EQ(GetMarkOfOpen({kWrittenMount, kEmptyMount}, /*has_replayed_write=*/true), kEmptyMount);
}

TEST(OpenStateTest, ReadOnlyMountGivesAMarkOnlyForReplayedWrites) {
  const std::vector<WriteMark> history = {kWrittenMount, kEmptyMount, kReadOnlyMount};
  EXPECT_EQ(GetMarkOfOpen(history, /*has_replayed_write=*/false), WriteMark{});
  EXPECT_EQ(GetMarkOfOpen(history, /*has_replayed_write=*/true), kWrittenMount);
}

}  // namespace
}  // namespace sidewinder
