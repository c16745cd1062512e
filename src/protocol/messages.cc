#include "protocol/messages.h"

#include <xxhash.h>

#include "absl/algorithm/container.h"
#include "base/range_set.h"
#include "fmt/format.h"

namespace sidewinder {

Buffer SerializeMessage(const google::protobuf::MessageLite& message) {
  Buffer payload = Buffer::Allocate(message.ByteSizeLong());
  if (!payload.empty()) message.SerializeWithCachedSizesToArray(payload.data());
  return payload;
}

bool ParseMessage(const Buffer& payload, google::protobuf::MessageLite& message) {
  message.Clear();
  return payload.empty() || message.ParseFromArray(payload.data(), static_cast<int>(payload.size()));
}

pb::RangeList EncodeRanges(std::span<const ByteRange> ranges) {
  pb::RangeList range_list;
  uint64_t previous_end = 0;
  for (const ByteRange& range : ranges) {
    range_list.add_runs((range.offset - previous_end) / kSectorSize);
    range_list.add_runs(range.length / kSectorSize);
    previous_end = range.end();
  }
  return range_list;
}

absl::StatusOr<std::vector<ByteRange>> DecodeRanges(const pb::RangeList& range_list) {
  std::vector<ByteRange> ranges;
  uint64_t offset = 0;
  for (int index = 0; index < range_list.runs_size(); ++index) {
    const uint64_t sector_count = range_list.runs(index);
    if (sector_count > (kMaxVolumeSize - offset) / kSectorSize) {
      return absl::InvalidArgumentError(fmt::format(
          "run of {} sectors at offset={} exceeds the maximum volume size", sector_count, offset));
    }
    if (index % 2 == 1 && sector_count > 0) ranges.push_back({offset, sector_count * kSectorSize});
    offset += sector_count * kSectorSize;
  }
  return ranges;
}

absl::StatusOr<std::vector<ByteRange>> ParseRanges(const Buffer& payload) {
  pb::RangeList range_list;
  if (!ParseMessage(payload, range_list)) return absl::InvalidArgumentError("payload is not a RangeList");
  return DecodeRanges(range_list);
}

std::vector<ByteRange> ParseDamagedRanges(ByteRange range, const Frame& reply) {
  if (reply.header.status != FrameStatus::kDamaged) return {};
  const auto ranges = ParseRanges(reply.payload);
  return ranges.ok() ? RangeSet(*ranges).GetRuns(range) : std::vector<ByteRange>();
}

pb::RangeSummary SummarizeRanges(std::span<const ByteRange> ranges) {
  constexpr int kMaxRangeCount = 64;
  pb::RangeSummary summary;
  for (const ByteRange range : ranges) {
    summary.set_total_bytes(summary.total_bytes() + range.length);
    if (summary.ranges_size() == kMaxRangeCount) continue;
    pb::RangeSummary::Range& entry = *summary.add_ranges();
    entry.set_offset(range.offset);
    entry.set_length(range.length);
  }
  return summary;
}

pb::RangeSummary MergeSummaries(const pb::RangeSummary& first, const pb::RangeSummary& second) {
  RangeSet ranges;
  for (const pb::RangeSummary* summary : {&first, &second}) {
    for (const auto& range : summary->ranges()) ranges.Add({range.offset(), range.length()});
  }
  pb::RangeSummary merged = SummarizeRanges(ranges.GetRuns());
  merged.set_total_bytes(std::max({merged.total_bytes(), first.total_bytes(), second.total_bytes()}));
  return merged;
}

std::string DescribeRanges(const pb::RangeSummary& summary) {
  std::vector<std::string> items;
  uint64_t listed_bytes = 0;
  for (const auto& range : summary.ranges()) {
    items.push_back(fmt::format("{}+{}", range.offset(), range.length()));
    listed_bytes += range.length();
  }
  if (listed_bytes < summary.total_bytes()) items.emplace_back("...");
  return fmt::format("{} bytes at {}", summary.total_bytes(), fmt::join(items, ", "));
}

pb::WriteMark EncodeMark(WriteMark mark) {
  pb::WriteMark message;
  message.set_mount_id(mark.mount_id);
  message.set_sequence(mark.sequence);
  message.set_holes(EncodeHoleBitmap(mark.holes));
  return message;
}

std::optional<WriteMark> FindMark(const MarkList& marks, ReplicaId replica_id) {
  for (const pb::ReplicaMark& entry : marks) {
    if (entry.replica_id() == replica_id) return DecodeMark(entry.mark());
  }
  return std::nullopt;
}

pb::VolumeLayout MergeLayouts(const pb::VolumeLayout& held, pb::VolumeLayout update) {
  update.set_size_bytes(std::max(held.size_bytes(), update.size_bytes()));
  if (held.has_export_source()) *update.mutable_export_source() = held.export_source();
  return update;
}

const pb::SnapshotCopy* FindSnapshotCopy(const pb::SnapshotList& list, SnapshotId snapshot_id) {
  for (const pb::SnapshotCopy& copy : list.copies()) {
    if (copy.description().snapshot_id() == snapshot_id) return &copy;
  }
  return nullptr;
}

uint64_t HashHostName(std::string_view host) { return XXH64(host.data(), host.size(), 0); }

pb::StoredGrant MakeStoredGrant(const pb::AccessGrant& grant) {
  pb::StoredGrant stored;
  stored.set_host_hash(HashHostName(grant.host()));
  stored.set_generation(grant.generation());
  stored.set_assignment_sequence(grant.assignment_sequence());
  stored.set_is_repair(grant.is_repair());
  if (!grant.standby_host().empty()) stored.set_standby_hash(HashHostName(grant.standby_host()));
  *stored.mutable_guest_hosts() = grant.guest_hosts();
  return stored;
}

bool IsInSyncOnLaterMount(const pb::MembershipRecord& record, ReplicaId replica_id, WriteMark mark,
                          const std::vector<WriteMark>& mount_history) {
  const WriteMark owner_mark = FindMark(record.marks(), replica_id).value_or(WriteMark{});
  const auto owner_mount = std::ranges::find(mount_history, owner_mark.mount_id, &WriteMark::mount_id);
  return IsInSync(record, replica_id) && owner_mount != mount_history.end() &&
         owner_mount > std::ranges::find(mount_history, mark.mount_id, &WriteMark::mount_id);
}

bool IsInSync(const pb::MembershipRecord& record, ReplicaId replica_id) {
  return absl::c_linear_search(record.in_sync_replica_ids(), replica_id);
}

}  // namespace sidewinder
