#include "mirror/snapshots/snapshot_inventory.h"

#include "base/refusal.h"
#include "fmt/format.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

constexpr Duration kSnapshotListInterval = 10s;
constexpr Duration kBackfillPostponement = 30s;

}  // namespace

Replica* StreamHandle::FindReplica(const ReplicaSet& replicas) const {
  Replica* replica = replicas.Find(replica_id_);
  const bool is_current =
      replica != nullptr && replica->IsUsable() && replica->link.stream_number() == stream_number_;
  return is_current ? replica : nullptr;
}

bool CanSubmitToEqualReplicas(const MirrorContext& context) {
  return context.attach.is_serving_guests() && context.divergence.unreconciled_blocks().IsEmpty() &&
         !context.divergence.HasUnsettledRanges();
}

absl::Status GetSnapshotReplyStatus(const std::string& server, const Frame& reply) {
  if (IsSuccessful(reply)) return absl::OkStatus();
  if (IsDisconnected(reply))
    return absl::UnavailableError(fmt::format("the connection to {} has ended", server));
  const absl::Status error = GetReplyStatus(reply);
  const bool is_precondition = absl::IsInternal(error) && IsRefusal(error);
  return {is_precondition ? absl::StatusCode::kFailedPrecondition : error.code(),
          fmt::format("{}: {}", server, std::string(error.message()))};
}

pb::SetSnapshotRequest MakeSnapshotRequest(pb::SetSnapshotRequest::Action action, SnapshotId snapshot_id) {
  pb::SetSnapshotRequest request;
  request.set_action(action);
  request.mutable_description()->set_snapshot_id(snapshot_id);
  return request;
}

void SnapshotInventory::RecordOpen(const Replica& replica) {
  RecordList(replica, replica.open_state.reply().snapshots());
}

void SnapshotInventory::RecordList(const Replica& replica, pb::SnapshotList list) {
  Entry& entry = entries_[replica.slot_index];
  entry.replica_id = replica.id();
  entry.list = std::move(list);
  entry.refresh_time = context_.clock.GetTime() + context_.AddJitter(kSnapshotListInterval);
  is_unused_ &= entry.list.copies().empty();
  ++version_;
  for (const ByteRange range : DecodeRanges(entry.list.damaged_ranges()).value_or(std::vector<ByteRange>()))
    damage_[{replica.id(), entry.list.damaged_snapshot_id()}].Add(range);
}

bool SnapshotInventory::IsRefreshDue() const {
  return std::ranges::any_of(context_.replicas.Select(GetListedMask()), [this](const Replica* replica) {
    const Entry& entry = entries_[replica->slot_index];
    return entry.is_refreshing || entry.refresh_time <= context_.clock.GetTime();
  });
}

void SnapshotInventory::RequestRefresh() {
  is_unused_ = false;
  for (Entry& entry : entries_) entry.refresh_time = context_.clock.GetTime();
  context_.clock.WakeNow();
}

void SnapshotInventory::Advance() {
  for (Replica* replica : context_.replicas.Select(GetListedMask())) {
    Entry& entry = entries_[replica->slot_index];
    if (entry.is_refreshing || !context_.clock.CheckDeadline(entry.refresh_time)) continue;
    entry.is_refreshing = true;
    entry.refresh_time = context_.clock.GetTime() + kSnapshotListInterval;
    SendRequest(*replica, {}, [&entry](const absl::Status&) { entry.is_refreshing = false; });
  }
}

ReplicaMask SnapshotInventory::GetListedMask() const {
  return context_.replicas.GetMask([](const Replica& replica) {
    return replica.IsUsable() && replica.open_state.reply().has_snapshots();
  });
}

ReplicaMask SnapshotInventory::GetBusyMask() const {
  return context_.replicas.GetMask(
      [this](const Replica& replica) { return entries_[replica.slot_index].outstanding_change_count > 0; });
}

bool SnapshotInventory::AreAllListed(ReplicaMask ignored_mask) const {
  return (~ignored_mask & context_.replicas.GetMask([](const Replica& replica) {
           return !replica.IsUsable() && replica.CanRejoin() && !replica.HasLostData();
         })) == 0;
}

const pb::SnapshotList& SnapshotInventory::GetList(const Replica& replica) const {
  const Entry& entry = entries_[replica.slot_index];
  return entry.replica_id == replica.id() ? entry.list : pb::SnapshotList::default_instance();
}

bool SnapshotInventory::IsDeleted(SnapshotId snapshot_id) const {
  return std::ranges::count(context_.layout().deleted_snapshot_ids(), snapshot_id) > 0;
}

void SnapshotInventory::PostponeBackfills(SnapshotId snapshot_id) {
  const MonotonicTime current_time = context_.clock.GetTime();
  std::erase_if(backfill_retry_times_, [=](const auto& entry) { return entry.second <= current_time; });
  backfill_retry_times_[snapshot_id] = current_time + kBackfillPostponement;
}

bool SnapshotInventory::AreBackfillsPostponed(SnapshotId snapshot_id) const {
  const auto entry = backfill_retry_times_.find(snapshot_id);
  return entry != backfill_retry_times_.end() && context_.clock.GetTime() < entry->second;
}

ReplicaMask SnapshotInventory::GetHolderMask(SnapshotId snapshot_id) const {
  if (IsDeleted(snapshot_id)) return 0;
  return GetListedMask() & context_.replicas.GetMask([&](const Replica& replica) {
    const pb::SnapshotCopy* copy = FindSnapshotCopy(GetList(replica), snapshot_id);
    return copy != nullptr && IsReadableCopy(*copy);
  });
}

std::map<SnapshotId, const pb::SnapshotDescription*> SnapshotInventory::ListSnapshots() const {
  std::map<SnapshotId, const pb::SnapshotDescription*> snapshots;
  for (const Replica* replica : context_.replicas.Select(GetListedMask())) {
    for (const pb::SnapshotCopy& copy : GetList(*replica).copies()) {
      const SnapshotId snapshot_id = copy.description().snapshot_id();
      if (IsReadableCopy(copy) && !IsDeleted(snapshot_id)) snapshots[snapshot_id] = &copy.description();
    }
  }
  return snapshots;
}

void SnapshotInventory::RecordDamage(const Replica& replica, const std::vector<ByteRange>& ranges) {
  for (const pb::SnapshotCopy& copy : GetList(replica).copies()) {
    if (!IsCompleteCopy(copy)) continue;
    for (const ByteRange range : ranges) damage_[{replica.id(), copy.description().snapshot_id()}].Add(range);
  }
}

void SnapshotInventory::SendRequest(Replica& replica, const pb::SetSnapshotRequest& request,
                                    StatusCallback callback) {
  const int change_count = request.action() == pb::SetSnapshotRequest::LIST ? 0 : 1;
  entries_[replica.slot_index].outstanding_change_count += change_count;
  auto handle_reply = [=, this, &replica, callback = std::move(callback)](const FrameHeader&,
                                                                          const Frame& reply) mutable {
    entries_[replica.slot_index].outstanding_change_count -= change_count;
    absl::Status status = GetSnapshotReplyStatus(replica.location().server(), reply);
    pb::SnapshotList list;
    if (status.ok() && !ParseMessage(reply.payload, list))
      status = absl::InternalError("the reply is not a SnapshotList");
    if (status.ok()) RecordList(replica, std::move(list));
    context_.clock.WakeNow();
    callback(std::move(status));
  };
  replica.link.Send({.type = FrameType::kSetSnapshot}, SerializeMessage(request),
                    scope_.Bind(std::move(handle_reply)));
}

}  // namespace sidewinder
