#pragma once

#include "controller/storage/fleet_cache.h"
#include "controller/storage/transaction.h"

namespace sidewinder {

// Reads and changes records in etcd. Every call is linearizable, fails while the cache is not ready, and
// normally returns after the cache shows its result. Thread-safe.
class RecordStore {
 public:
  using VolumeMutation = std::function<absl::Status(pb::VolumeRecord&, Transaction&)>;
  using ServerMutation = std::function<absl::Status(pb::ServerRecord&, Transaction&)>;

  RecordStore(EtcdClient& client, const FleetCache& cache) : client_(client), cache_(cache) {}

  absl::StatusOr<pb::StoredValue> UpdateValue(const std::string& key, const Mutation& mutate);

  // These fail with NotFound for an absent record, and with Unavailable for a volume that is not verified.
  absl::StatusOr<pb::VolumeRecord> ReadVolume(const std::string& name);
  absl::StatusOr<pb::VolumeRecord> UpdateVolume(const std::string& name, const VolumeMutation& mutate);
  // Also fails with NotFound if the name now belongs to another volume.
  absl::StatusOr<pb::VolumeRecord> UpdateVolume(const pb::VolumeLayout& layout, const VolumeMutation& mutate);
  // Applies `mutate` to each of the distinct volumes `names`, and commits all changes or none. It may add
  // only events to the transaction. etcd's limit of 128 operations includes them.
  absl::StatusOr<std::vector<pb::VolumeRecord>> UpdateVolumes(const std::vector<std::string>& names,
                                                              const VolumeMutation& mutate);
  absl::StatusOr<pb::ServerRecord> UpdateServer(const std::string& name, const ServerMutation& mutate);

  // See CommitOperations.
  absl::Status ApplyOperations(const std::vector<etcd::RequestOp>& operations);
  // For an action that has taken effect outside etcd: a failure is only logged.
  void RecordEvent(const pb::Event& event);

 private:
  // Applies `mutate` if the value of `transaction` is a verified volume.
  absl::Status MutateVolume(const std::string& name, const VolumeMutation& mutate,
                            Transaction& transaction) const;

  EtcdClient& client_;
  const FleetCache& cache_;
};

// Returns a mutation of a record that applies `mutate`, unless the record remembers `request_id`.
auto ApplyOnce(uint64_t request_id, auto mutate) {
  return [=](auto& record, Transaction& transaction) -> absl::Status {
    if (WasRequestApplied(record, request_id)) return absl::OkStatus();
    const std::string previous_bytes = record.SerializeAsString();
    absl::Status status = mutate(record, transaction);
    if (record.SerializeAsString() == previous_bytes) transaction.events.clear();
    RememberRequest(record, request_id);
    return status;
  };
}

}  // namespace sidewinder
