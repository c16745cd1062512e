#include "mirror/replica.h"

#include <bit>

#include "fmt/format.h"
#include "mirror/mirror_context.h"
#include "protocol/messages.h"

namespace sidewinder {

Replica::Replica(MirrorContext& context, pb::ReplicaLocation replica_location, int slot)
    : location(std::move(replica_location)),
      slot_index(slot),
      creation_sequence(context.last_write_sequence),
      health(context.config.stall_timeout),
      link(context, *this) {}

uint64_t Replica::GetResyncByteCount() const {
  BlockSet compared_blocks = unverified_blocks.Clone();
  compared_blocks.Add(source_intent_blocks);
  return dirty_blocks.GetUnionByteCount(compared_blocks);
}

bool Replica::AcceptOpenReply(pb::OpenReply reply) {
  const auto intent_ranges = DecodeRanges(reply.intent_ranges());
  if (!intent_ranges.ok() || reply.mount_history().empty()) return false;
  if (!is_difference_known) intent_blocks = BlockSet(*intent_ranges);
  reply.clear_intent_ranges();
  open_reply = std::move(reply);
  mount_history.clear();
  for (const pb::WriteMark& last_mark : open_reply.mount_history())
    mount_history.push_back(DecodeMark(last_mark));
  expected_mark.HandleOpen(mount_history, open_reply.record(), id());
  return true;
}

void Replica::StoreRolledBackFlag() {
  if (std::exchange(is_flag_update_outstanding, true)) return;
  pb::StoreRecordRequest request;
  request.set_rolled_back(true);
  link.StoreRecord(std::move(request), [this](const FrameHeader&, const Frame& reply) {
    is_flag_update_outstanding = false;
    if (!IsSuccessful(reply)) return link.Disconnect(GetReplyStatus(reply));
    open_reply.set_rolled_back(true);
  });
}

void Replica::AddSourceTrackers(const Replica& source, uint64_t initial_write_sequence) {
  if (creation_sequence > initial_write_sequence) return;
  std::ranges::copy(source.open_reply.write_trackers(), std::back_inserter(source_trackers));
}

std::string Replica::DescribeUnavailability() const {
  if (is_lost) return fmt::format("{} was declared lost", location.server());
  if (is_missing) return fmt::format("{} no longer has the replica", location.server());
  if (IsRolledBack()) return fmt::format("{} lacks writes that it acknowledged", location.server());
  if (link.last_error().ok()) return fmt::format("{} does not answer", location.server());
  return fmt::format("{} is unavailable ({})", location.server(), link.last_error().ToString());
}

void ReplicaSet::Add(MirrorContext& context, const pb::ReplicaLocation& location) {
  const auto slot = std::find(slots_.begin(), slots_.end(), nullptr);
  if (slot != slots_.end()) *slot = std::make_unique<Replica>(context, location, slot - slots_.begin());
}

Replica* ReplicaSet::Find(ReplicaId replica_id) const {
  for (Replica* replica : Select()) {
    if (replica->id() == replica_id) return replica;
  }
  return nullptr;
}

ReplicaMask ReplicaSet::GetRecordMask(const pb::MembershipRecord& record) const {
  return GetMask([&](const Replica& replica) { return IsInSync(record, replica.id()); });
}

ReplicaMask ReplicaSet::GetSurplusMask() const {
  const ReplicaMask retiring =
      GetMask([](const Replica& replica) { return replica.location.retiring() || replica.is_removed; });
  if (std::popcount(GetInSyncMask() & ~retiring) >= 2) return retiring;
  // A full layout needs a free slot for the next replacement.
  const ReplicaMask last_retiring = std::bit_floor(retiring);
  const ReplicaMask occupied_mask = GetInSyncMask() | last_retiring;
  const bool is_full =
      std::popcount(occupied_mask) >= kFullLayoutReplicaCount && Select(~occupied_mask).empty();
  return is_full ? last_retiring : 0;
}

bool ReplicaSet::IsFullyRedundant() const {
  return std::popcount(GetInSyncMask()) >= 2 && Select(~GetInSyncMask() & ~GetSurplusMask()).empty();
}

}  // namespace sidewinder
