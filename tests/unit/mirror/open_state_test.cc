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

TEST(OpenStateTest, ReadOnlyMountGivesNoMark) {
  const std::vector<WriteMark> history = {kWrittenMount, kEmptyMount, kReadOnlyMount};
  EXPECT_EQ(GetMarkOfOpen(history, /*has_replayed_write=*/false), WriteMark{});
  EXPECT_EQ(GetMarkOfOpen(history, /*has_replayed_write=*/true), WriteMark{});
}

TEST(OpenStateTest, WritesOfAReadOnlyMountAreUnflushedUnlessTheMarkHasTheirRecords) {
  pb::OpenReply reply;
  *reply.add_mount_history() = EncodeMark(kWrittenMount);
  *reply.add_mount_history() = EncodeMark({MakeReadOnlyMountId(kWrittenMount), 0});
  for (uint64_t sequence = 1; sequence <= 4; ++sequence) {
    pb::ReplayedWrites::Write& write = *reply.mutable_unflushed_writes()->add_writes();
    write.set_offset(sequence * kMiB);
    write.set_length(kBlockSize);
    write.set_sequence(sequence);
  }
  OpenState state(/*replica_id=*/1);
  state.RecordOpen(reply);
  DurableRecordSet records(/*last_sequence=*/1);
  records.AddRecord(3);
  EXPECT_EQ(state.FindUnflushedRanges(records.GetMark(kWrittenMount.mount_id)).GetRuns(),
            (std::vector<ByteRange>{{2 * kMiB, kBlockSize}, {4 * kMiB, kBlockSize}}));
  EXPECT_EQ(state.FindUnflushedRanges(records.GetMark(kEmptyMount.mount_id)).GetRuns().size(), 4);
}

TEST(OpenStateTest, WithoutRecordSequencesOnlyTheLastWritesAreUnflushed) {
  const uint64_t mount_id = kWrittenMount.mount_id;
  const WriteMark last_mark = DurableRecordSet(/*last_sequence=*/4).GetMark(mount_id);
  pb::OpenReply reply;
  *reply.add_mount_history() = EncodeMark(last_mark);
  *reply.add_mount_history() = EncodeMark({MakeReadOnlyMountId(last_mark), 0});
  for (uint64_t index = 1; index <= 4; ++index) {
    pb::ReplayedWrites::Write& write = *reply.mutable_replayed_writes()->add_writes();
    write.set_offset(index * kMiB);
    write.set_length(kMiB);
  }
  OpenState state(/*replica_id=*/1);
  state.RecordOpen(reply);
  EXPECT_TRUE(state.FindUnflushedRanges(last_mark).IsEmpty());
  DurableRecordSet records(/*last_sequence=*/1);
  records.AddRecord(3);
  EXPECT_EQ(state.FindUnflushedRanges(records.GetMark(mount_id)).GetRuns(),
            (std::vector<ByteRange>{{2 * kMiB, 3 * kMiB}}));
  EXPECT_EQ(state.FindUnflushedRanges({}).GetRuns(), (std::vector<ByteRange>{{kMiB, 4 * kMiB}}));
}

}  // namespace
}  // namespace sidewinder
