#include "protocol/replica_label.h"

#include <gtest/gtest.h>

#include "proto/volume.pb.h"

namespace sidewinder {
namespace {

std::string MakeLabel(uint64_t revision, const std::vector<uint64_t>& replica_ids,
                      uint64_t size_bytes = 512) {
  pb::ReplicaLabel label;
  label.set_size_bytes(size_bytes);
  label.set_layout_revision(revision);
  label.mutable_replica_ids()->Add(replica_ids.begin(), replica_ids.end());
  if (replica_ids.size() == 3) label.set_incomplete_mask(4);  // The third one is an announced replacement.
  return label.SerializeAsString();
}

TEST(ReplicaLabelTest, OnlyALaterLayoutDropsAReplica) {
  const std::string stored = MakeLabel(5, {1, 2, 3});
  EXPECT_EQ(MergeReplicaLabels(MakeLabel(5, {1, 2}), stored), stored);
  EXPECT_EQ(MergeReplicaLabels(stored, MakeLabel(5, {1, 2}, 1024)), MakeLabel(5, {1, 2, 3}, 1024));
  EXPECT_EQ(MergeReplicaLabels(stored, MakeLabel(4, {1, 2})), stored);
  EXPECT_EQ(MergeReplicaLabels(stored, MakeLabel(6, {2, 3})), MakeLabel(6, {2, 3}));
  EXPECT_EQ(MergeReplicaLabels(stored, MakeLabel(5, {1, 2, 4})), MakeLabel(5, {}));
  EXPECT_EQ(MergeReplicaLabels(MakeLabel(5, {}), stored), MakeLabel(5, {}));
}

std::string SetLabelFields(const std::string& serialized, uint64_t revert_snapshot_id,
                           int64_t etcd_revision) {
  pb::ReplicaLabel label;
  label.ParseFromString(serialized);
  label.set_revert_snapshot_id(revert_snapshot_id);
  label.set_etcd_term_id(1);
  label.set_etcd_revision(etcd_revision);
  return label.SerializeAsString();
}

TEST(ReplicaLabelTest, LabelOfAnEarlierLayoutIsRefused) {
  const std::string stored = MakeLabel(5, {1, 2});
  const std::string announcement = SetLabelFields(MakeLabel(4, {1, 2, 3}), 7, 10);
  EXPECT_EQ(MergeReplicaLabels(stored, announcement), stored);
  EXPECT_TRUE(absl::IsAborted(CheckLabelNotSuperseded(stored, announcement)));
  EXPECT_TRUE(CheckLabelNotSuperseded(stored, stored).ok());
}

TEST(ReplicaLabelTest, LaterLabelOfOneLayoutKeepsOnlyTheAnnouncement) {
  const std::string announcement = SetLabelFields(MakeLabel(5, {1, 2, 3}), 0, 10);
  const std::string update = SetLabelFields(MakeLabel(5, {1, 2}), 7, 11);
  const std::string expected = SetLabelFields(MakeLabel(5, {1, 2, 3}), 7, 11);
  EXPECT_EQ(MergeReplicaLabels(announcement, update), expected);
  EXPECT_EQ(MergeReplicaLabels(update, announcement), expected);
  EXPECT_EQ(MergeReplicaLabels(update, MakeLabel(5, {1, 2})),
            update);  // That of the creation has no position.
}

}  // namespace
}  // namespace sidewinder
