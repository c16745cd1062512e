#include "controller/storage/record_store.h"

#include <spdlog/spdlog.h>

#include "base/status_macros.h"
#include "base/units.h"
#include "policy/restore_progress.h"

namespace sidewinder {

absl::StatusOr<pb::StoredValue> RecordStore::UpdateValue(const std::string& key, const Mutation& mutate) {
  const bool needs_fleet = key != MakeClusterKey();  // No other record may block a revocation.
  SW_RETURN_IF_ERROR(cache_.CheckReady(needs_fleet));
  etcd::KeyValue entry = cache_.ReadIndex([&](const FleetIndex& index) { return index.GetEntry(key); });
  SW_ASSIGN_OR_RETURN(
      Transaction result, CommitMutation(client_, key, std::move(entry), [&](Transaction& transaction) {
        SW_RETURN_IF_ERROR(cache_.CheckReady(needs_fleet));  // A conflict may be the first sign of a restore.
        return mutate(transaction);
      }));
  cache_.WaitForRevision(result.revision);
  return std::move(result.value);
}

absl::Status RecordStore::MutateVolume(const std::string& name, const VolumeMutation& mutate,
                                       Transaction& transaction) const {
  if (!transaction.value.has_volume()) {
    return cache_.ReadIndex(
        [&](const FleetIndex& index) { return MakeUnknownVolumeError(index.topology(), name); });
  }
  pb::VolumeRecord& volume = *transaction.value.mutable_volume();
  if (!cache_.ReadIndex([&](const FleetIndex& index) { return index.topology().IsVerified(volume); })) {
    return absl::UnavailableError(fmt::format(
        "etcd was restored, and volume {} cannot change until its replicas have been found", name));
  }
  return mutate(volume, transaction);
}

absl::StatusOr<pb::VolumeRecord> RecordStore::ReadVolume(const std::string& name) {
  return UpdateVolume(name, [](pb::VolumeRecord&, Transaction&) { return absl::OkStatus(); });
}

absl::StatusOr<pb::VolumeRecord> RecordStore::UpdateVolume(const std::string& name,
                                                           const VolumeMutation& mutate) {
  SW_RETURN_IF_ERROR(ValidateName("volume", name));
  const auto mutate_value = [&](Transaction& transaction) { return MutateVolume(name, mutate, transaction); };
  SW_ASSIGN_OR_RETURN(pb::StoredValue value, UpdateValue(MakeVolumeKey(name), mutate_value));
  return std::move(*value.mutable_volume());
}

absl::StatusOr<pb::VolumeRecord> RecordStore::UpdateVolume(const pb::VolumeLayout& layout,
                                                           const VolumeMutation& mutate) {
  return UpdateVolume(layout.name(), [&](pb::VolumeRecord& volume, Transaction& transaction) {
    if (volume.layout().volume_id() != layout.volume_id()) return MakeNotFoundError("volume", layout.name());
    return mutate(volume, transaction);
  });
}

absl::StatusOr<std::vector<pb::VolumeRecord>> RecordStore::UpdateVolumes(
    const std::vector<std::string>& names, const VolumeMutation& mutate) {
  constexpr int kMaxAttemptCount = 100;
  for (const std::string& name : names) SW_RETURN_IF_ERROR(ValidateName("volume", name));
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    if (!cache_.SynchronizeWithEtcd()) return absl::UnavailableError("etcd does not answer");
    SW_RETURN_IF_ERROR(cache_.CheckReady());
    etcd::TxnRequest request;
    std::vector<pb::VolumeRecord> volumes;
    for (const std::string& name : names) {
      const std::string key = MakeVolumeKey(name);
      const etcd::KeyValue entry =
          cache_.ReadIndex([&](const FleetIndex& index) { return index.GetEntry(key); });
      SW_ASSIGN_OR_RETURN(
          const Transaction transaction,
          AppendMutation(
              key, entry, [&](Transaction& change) { return MutateVolume(name, mutate, change); }, request));
      volumes.push_back(transaction.value.volume());
    }
    SW_ASSIGN_OR_RETURN(const etcd::TxnResponse response, client_.RunTransaction(request));
    if (!response.succeeded()) continue;
    cache_.WaitForRevision(response.header().revision());
    return volumes;
  }
  return absl::UnavailableError(
      fmt::format("the volumes changed {} times during one update", kMaxAttemptCount));
}

absl::StatusOr<pb::ServerRecord> RecordStore::UpdateServer(const std::string& name,
                                                           const ServerMutation& mutate) {
  SW_RETURN_IF_ERROR(ValidateName("server", name));
  const auto mutate_value = [&](Transaction& transaction) {
    if (!transaction.value.has_server()) return MakeNotFoundError("server", name);
    return mutate(*transaction.value.mutable_server(), transaction);
  };
  SW_ASSIGN_OR_RETURN(const pb::StoredValue value, UpdateValue(MakeServerKey(name), mutate_value));
  return value.server();
}

absl::Status RecordStore::ApplyOperations(const std::vector<etcd::RequestOp>& operations) {
  SW_RETURN_IF_ERROR(cache_.CheckReady());
  SW_ASSIGN_OR_RETURN(const int64_t revision, CommitOperations(client_, operations));
  cache_.WaitForRevision(revision);
  return absl::OkStatus();
}

void RecordStore::RecordEvent(const pb::Event& event) {
  const absl::Status status = ApplyOperations({MakePutOperation(event)});
  if (!status.ok())
    spdlog::warn("cannot store the event {}: {}", event.ShortDebugString(), status.ToString());
}

}  // namespace sidewinder
