#include "controller/operations/request_history.h"

#include <fmt/format.h>

#include "base/status_macros.h"

namespace sidewinder {
namespace {

absl::Status AddLogEntry(const ControllerContext& context, const std::string& name,
                         const pb::DeletionLog::Entry& entry) {
  constexpr int kMaxEntryCount = 16;
  const auto is_replaced = [&](const pb::DeletionLog::Entry& earlier) {
    return earlier.name() == entry.name() &&
           (!entry.name().empty() || earlier.volume_id() == entry.volume_id());
  };
  const auto add_entry = [&](Transaction& transaction) {
    auto& entries = *transaction.value.mutable_deletions()->mutable_entries();
    if (const auto earlier = std::ranges::find_if(entries, is_replaced); earlier != entries.end()) {
      entries.erase(earlier);
    } else if (entries.size() >= kMaxEntryCount) {
      entries.erase(entries.begin());
    }
    *entries.Add() = entry;
    return absl::OkStatus();
  };
  return context.store.UpdateValue(MakeDeletionLogKey(name), add_entry).status();
}

}  // namespace

absl::Status LogDeletion(const ControllerContext& context, const pb::VolumeRecord& volume) {
  pb::DeletionLog::Entry entry;
  entry.set_name(volume.layout().name());
  entry.set_volume_id(volume.layout().volume_id());
  *entry.mutable_recent_request_ids() = volume.recent_request_ids();
  return AddLogEntry(context, entry.name(), entry);
}

absl::Status CancelCreation(const ControllerContext& context, const std::string& name, VolumeId volume_id) {
  pb::DeletionLog::Entry entry;
  entry.set_volume_id(volume_id);
  return AddLogEntry(context, name, entry);
}

absl::Status FollowDeletions(const ControllerContext& context, uint64_t request_id,
                             Transaction& transaction) {
  pb::VolumeRecord& volume = *transaction.value.mutable_volume();
  const std::string key = MakeDeletionLogKey(volume.layout().name());
  etcd::KeyValue& log = transaction.required_entry.emplace(
      context.cache.ReadIndex([&](const FleetIndex& index) { return index.GetEntry(key); }));
  log.set_key(key);
  if (log.mod_revision() == 0) return absl::OkStatus();
  SW_ASSIGN_OR_RETURN(const pb::StoredValue value, DecodeValue(key, log.value()));
  for (const pb::DeletionLog::Entry& entry : value.deletions().entries()) {
    if (entry.name().empty() && entry.volume_id() == volume.layout().volume_id()) {
      return absl::UnavailableError(fmt::format(
          "the replicas of volume {} expired before its creation was committed", volume.layout().name()));
    }
    if (entry.name() != volume.layout().name()) continue;
    if (entry.volume_id() == volume.layout().volume_id() || WasRequestApplied(entry, request_id))
      return absl::AbortedError(fmt::format("a later request deleted volume {}", entry.name()));
    *volume.mutable_recent_request_ids() = entry.recent_request_ids();
  }
  return absl::OkStatus();
}

absl::Status RunClusterRequestOnce(const ControllerContext& context, uint64_t request_id,
                                   absl::FunctionRef<absl::Status()> operation) {
  const auto was_applied = [&](const FleetIndex& index) {
    return WasRequestApplied(index.topology().cluster, request_id);
  };
  if (context.cache.ReadIndex(was_applied)) return absl::OkStatus();
  SW_RETURN_IF_ERROR(operation());
  const auto remember = [&](Transaction& transaction) {
    RememberRequest(*transaction.value.mutable_cluster(), request_id);
    return absl::OkStatus();
  };
  context.store.UpdateValue(MakeClusterKey(), remember).IgnoreError();  // The operation may not need etcd.
  return absl::OkStatus();
}

absl::Status CancelRequest(const ControllerContext& context, const pb::admin::CancelRequestRequest& request) {
  const auto cancel = [&](pb::VolumeRecord& volume, Transaction&) {
    if (WasRequestApplied(volume, request.request_id()))
      return absl::AlreadyExistsError(
          fmt::format("volume {} has request_id={:016x}", request.volume(), request.request_id()));
    RememberRequest(volume, request.request_id());
    return absl::OkStatus();
  };
  return context.store.UpdateVolume(request.volume(), cancel).status();
}

}  // namespace sidewinder
