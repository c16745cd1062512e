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

}  // namespace
}  // namespace sidewinder
