#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "base/buffer.h"
#include "base/types.h"
#include "base/write_mark.h"
#include "proto/access.pb.h"
#include "proto/data.pb.h"
#include "protocol/frame.h"

// Conversions and orderings for the messages of volume.proto and data.proto.
namespace sidewinder {

Buffer SerializeMessage(const google::protobuf::MessageLite& message);
[[nodiscard]] bool ParseMessage(const Buffer& payload, google::protobuf::MessageLite& message);

// `ranges` must be sorted, disjoint and aligned to kSectorSize.
pb::RangeList EncodeRanges(std::span<const ByteRange> ranges);
// Fails if a range ends after kMaxVolumeSize.
absl::StatusOr<std::vector<ByteRange>> DecodeRanges(const pb::RangeList& range_list);
absl::StatusOr<std::vector<ByteRange>> ParseRanges(const Buffer& payload);
// Empty unless `reply` is a valid kDamaged reply to a request for `range`.
std::vector<ByteRange> ParseDamagedRanges(ByteRange range, const Frame& reply);

pb::RangeSummary SummarizeRanges(std::span<const ByteRange> ranges);
// Its total is a lower bound if either summary omits ranges.
pb::RangeSummary MergeSummaries(const pb::RangeSummary& first, const pb::RangeSummary& second);
// As in "1024 bytes at 0+512, 8192+512".
std::string DescribeRanges(const pb::RangeSummary& summary);

pb::WriteMark EncodeMark(WriteMark mark);
inline WriteMark DecodeMark(const pb::WriteMark& mark) {
  return {mark.mount_id(), mark.sequence(), DecodeHoleBitmap(mark.holes())};
}

using MarkList = google::protobuf::RepeatedPtrField<pb::ReplicaMark>;
std::optional<WriteMark> FindMark(const MarkList& marks, ReplicaId replica_id);
inline bool AppliesToReplica(const pb::DiskMark& mark, ReplicaId replica_id) {
  return !mark.has_replicas() || std::ranges::count(mark.replicas().ids(), replica_id) > 0;
}

inline auto GetVersion(const pb::MembershipRecord& record) {
  return std::tuple(record.generation(), record.incarnation(), record.proposal_number());
}
inline auto GetVersion(const pb::Fence& fence) { return std::tuple(fence.generation(), fence.incarnation()); }
// Of an AccessGrant or a StoredGrant.
auto GetGrantVersion(const auto& grant) { return std::pair(grant.generation(), grant.assignment_sequence()); }
// If not, the host reports grant_signer_id=0 and so gets a new grant. A server that has missed a resize
// learns of it from that grant, even if it reaches no controller.
inline bool CoversLayout(const pb::AccessGrant& grant, const pb::VolumeLayout& layout) {
  return grant.size_bytes() >= layout.size_bytes();
}
// How many replicas that are not retiring the volume should have: 2 or 3.
inline int GetReplicaCount(const pb::VolumeLayout& layout) {
  return std::clamp<uint32_t>(layout.replica_count(), kDefaultReplicaCount, kMaxReplicaCount - 1);
}
// Leaves the field unset for the default, so that such layouts and labels equal those of earlier releases.
inline void SetReplicaCount(pb::VolumeLayout& layout, int replica_count) {
  layout.set_replica_count(replica_count == kDefaultReplicaCount ? 0 : replica_count);
}
// The replicas and one replacement, so a volume has one move at a time.
inline int GetFullLayoutSize(const pb::VolumeLayout& layout) { return GetReplicaCount(layout) + 1; }
// Returns `update` with the larger size. A restore of etcd can lose a resize that a guest has seen.
pb::VolumeLayout MergeLayouts(const pb::VolumeLayout& held, pb::VolumeLayout update);

inline bool IsReadableCopy(const pb::SnapshotCopy& copy) {
  return copy.state() == pb::SnapshotCopy::CONFIRMED && !copy.has_lost_writes();
}
// See pb::SnapshotSummary.
inline bool IsCompleteCopy(const pb::SnapshotCopy& copy) {
  return IsReadableCopy(copy) && !copy.description().is_backfill_base();
}
// Returns null if `list` has no copy of the snapshot in any state.
const pb::SnapshotCopy* FindSnapshotCopy(const pb::SnapshotList& list, SnapshotId snapshot_id);

// The value of StoredGrant.host_hash.
uint64_t HashHostName(std::string_view host);
pb::StoredGrant MakeStoredGrant(const pb::AccessGrant& grant);

// False for the record of a new volume or replica, and for one that was rebuilt after a restore of etcd.
inline bool IsFromOwner(const pb::MembershipRecord& record) { return record.generation() != 0; }

// `generation` is the volume's. A grant of an earlier release ends the mode, since it changes only that.
inline bool HasQuorumMode(const pb::MembershipRecord& record, uint64_t generation) {
  return generation != 0 && record.quorum_generation() == generation;
}

// Every rejoin reaches etcd first, and nothing else raises the sum of a record's members and ejections.
inline bool FollowsUnknownRejoin(const pb::MembershipRecord& record,
                                 const pb::MembershipRecord& etcd_record) {
  const auto get_sum = [](const pb::MembershipRecord& entry) {
    return entry.in_sync_replica_ids_size() + entry.ejection_count();
  };
  return IsFromOwner(etcd_record) && GetVersion(record) > GetVersion(etcd_record) &&
         get_sum(record) > get_sum(etcd_record);
}

bool IsInSync(const pb::MembershipRecord& record, ReplicaId replica_id);
// True if the owner that made `record` kept the replica on a mount that follows the mount of `mark`. That
// owner checked its own marks, so the replica owes nothing to `mark`. Only the disk's `mount_history` orders
// two mounts.
bool IsInSyncOnLaterMount(const pb::MembershipRecord& record, ReplicaId replica_id, WriteMark mark,
                          const std::vector<WriteMark>& mount_history);

}  // namespace sidewinder
