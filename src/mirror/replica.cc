#include "mirror/replica.h"

#include <bit>

#include "fmt/format.h"
#include "mirror/mirror_context.h"
#include "protocol/messages.h"

namespace sidewinder {

Replica::Replica(MirrorContext& context, pb::ReplicaLocation location, int slot)
    : slot_index(slot),
      open_state(location.replica_id()),
      difference(context.writes.last_sequence()),
      health(context.config.stall_timeout),
      link(context, *this),
      context_(context),
      location_(std::move(location)) {}

// A starved server cannot report its lag. A slow device leaves its server time to answer polls.
bool Replica::IsBacklogged() const {
  const MonotonicTime current_time = context_.clock.GetTime();
  return health.GetServerLag(current_time) > 0s ||
         std::max(health.GetQueueDelay(current_time), link.GetPollAge()) > kMinQueueDelay;
}

void Replica::Advance() {
  if (!is_lost_) link.Advance();
  if (IsRolledBack() && !is_rollback_reported_)
    context_.EmitEvent(MirrorEvent::Kind::kRolledBack, this, DescribeUnavailability());
  is_rollback_reported_ = IsRolledBack();
  const bool needs_flag = expected_mark.is_uncovered() && !open_state.reply().rolled_back();
  if (needs_flag && link.IsOpen() && !is_flag_update_outstanding_) StoreRolledBackFlag();
}

bool Replica::AcceptOpenReply(pb::OpenReply reply) {
  const auto intent_ranges = DecodeRanges(reply.intent_ranges());
  if (!intent_ranges.ok() || reply.mount_history().empty()) return false;
  // A crash of the server can undo a clear.
  if (IsInSync() && !intent_ranges->empty()) context_.writes.RecordIntent();
  difference.SetIntentRanges(*intent_ranges);
  open_state.RecordOpen(std::move(reply));
  expected_mark.HandleOpen(open_state.mount_history(), open_state.reply().may_lack_last_writes());
  return true;
}

void Replica::RecordMark(WriteMark mark) {
  if (mark.mount_id == 0 || IsRolledBack() || !expected_mark.Advance(mark)) return;
  context_.environment.state_file.StoreMark(slot_index, id(), mark);
}

void Replica::StoreRolledBackFlag() {
  is_flag_update_outstanding_ = true;
  pb::StoreRecordRequest request;
  request.set_rolled_back(true);
  link.StoreRecord(std::move(request), [this](const FrameHeader&, const Frame& reply) {
    is_flag_update_outstanding_ = false;
    if (!IsSuccessful(reply)) return link.Disconnect(GetReplyStatus(reply));
    open_state.RecordStoredRolledBackFlag();
  });
}

std::string Replica::DescribeUnavailability() const {
  if (is_lost_) return fmt::format("{} was declared lost", location_.server());
  if (open_state.is_missing()) return fmt::format("{} no longer has the replica", location_.server());
  if (IsRolledBack()) return fmt::format("{} lacks writes that it acknowledged", location_.server());
  if (link.last_error().ok()) return fmt::format("{} does not answer", location_.server());
  return fmt::format("{} is unavailable ({})", location_.server(), link.last_error().ToString());
}

void ReplicaSet::ApplyLayout(MirrorContext& context) {
  const pb::VolumeLayout& layout = context.layout();
  replica_count_ = GetReplicaCount(layout);
  has_mismatch_ = layout.has_mismatch();
  for (Replica* replica : Select()) replica->is_removed_ = true;
  for (const pb::ReplicaLocation& location : layout.replicas()) {
    if (Replica* replica = Find(location.replica_id())) {
      replica->location_ = location;
      replica->is_removed_ = false;
    } else if (const auto slot = std::find(slots_.begin(), slots_.end(), nullptr); slot != slots_.end()) {
      *slot = std::make_unique<Replica>(context, location, slot - slots_.begin());
    }
  }
  for (Replica* replica : Select()) {
    replica->is_lost_ = std::ranges::count(layout.lost_replica_ids(), replica->id()) > 0;
    if (replica->is_lost_) replica->link.Disconnect(absl::CancelledError("the replica was declared lost"));
  }
}

google::protobuf::RepeatedPtrField<pb::ReplicaMark> ReplicaSet::GetMarks(ReplicaMask mask) const {
  google::protobuf::RepeatedPtrField<pb::ReplicaMark> marks;
  for (const Replica* replica : Select(mask)) {
    if (replica->expected_mark.mark().mount_id == 0) continue;
    pb::ReplicaMark& entry = *marks.Add();
    entry.set_replica_id(replica->id());
    *entry.mutable_mark() = EncodeMark(replica->expected_mark.mark());
  }
  return marks;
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
  if (has_mismatch_) return 0;
  const ReplicaMask retiring =
      GetMask([](const Replica& replica) { return replica.location().retiring() || replica.is_removed(); });
  if (std::popcount(GetInSyncMask() & ~retiring) >= replica_count_) return retiring;
  // A full layout needs a free slot for the next replacement.
  const ReplicaMask last_retiring = std::bit_floor(retiring);
  const ReplicaMask occupied_mask = GetInSyncMask() | last_retiring;
  const bool is_full = std::popcount(occupied_mask) > replica_count_ && Select(~occupied_mask).empty();
  return is_full ? last_retiring : 0;
}

bool ReplicaSet::IsFullyRedundant() const {
  return std::popcount(GetInSyncMask()) >= 2 && Select(~GetInSyncMask() & ~GetSurplusMask()).empty();
}

}  // namespace sidewinder
