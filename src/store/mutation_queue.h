#pragma once

#include "store/mutation.h"

namespace sidewinder {

// A mutation that has not been admitted, and has changed nothing yet.
struct MutationRequest {
  // Whether it waits with the writes, in their order. The others have journal space of their own.
  bool IsData() const {
    return type == RecordType::kWrite || type == RecordType::kWriteZeroes || type == RecordType::kSeal ||
           type == RecordType::kAdoptExtent;
  }

  RecordType type{};
  ReplicaId replica_id = 0;
  ByteRange range;
  Buffer data;
  StoreWriteOptions options;
  StatusCallback callback;
  // The snapshot that a write or discard changes, or 0 for the replica. It must be filling or confirmed.
  LayerNumber snapshot_number = 0;
  // Optional. Plans the mutation at its admission, instead of the store. If it adds no entry, the request
  // ends.
  absl::AnyInvocable<absl::Status(Mutation&)> plan;
  uint64_t earlier_attempt_count = 0;
};

// What the components for snapshots need of a mounted store.
class MutationQueue {
 public:
  virtual void SubmitRequest(MutationRequest request) = 0;
  // Submits `request` once every record admitted so far has completed. Those requests stay in call order.
  virtual void SubmitAfterEarlierRecords(MutationRequest request) = 0;
  // Admits `request` inside the call, ahead of those that wait. It needs a `plan` that allocates no extent,
  // and may take journal space that is reserved for metadata. Requires CanAdmitRequest.
  virtual void AdmitRequestNow(MutationRequest request) = 0;
  virtual bool CanAdmitRequest() const = 0;
  virtual bool AcceptsDirectWrites() const = 0;

  // Returns null unless the replica exists and is not being deleted.
  virtual ReplicaHandle* FindUsableHandle(ReplicaId replica_id) = 0;
  // The handle that orders the mutations of `layer`, which is not pending. That of a head is its replica's.
  virtual ReplicaHandle& GetLayerHandle(Layer& layer) = 0;
  // Fails with ResourceExhausted unless the disk has room for one more layer that is not a head.
  virtual absl::Status CheckLayerLimit() const = 0;
  // As Store::CreateReplica. `find_parent` runs at the admission, and its error ends the request.
  virtual void CreateReplicaWithParent(ReplicaId replica_id, const std::string& metadata,
                                       absl::AnyInvocable<absl::StatusOr<Layer*>()> find_parent,
                                       StatusCallback callback) = 0;

 protected:
  ~MutationQueue() = default;
};

// Gives `record` a block that starts with `payload`, and the range of that.
JournalEntry MakePayloadEntry(JournalRecord record, const std::string& payload);

// Returns the union of `ranges` and the parts of `range` that `mutations` write in the replica.
std::vector<ByteRange> AddUnappliedRanges(std::vector<ByteRange> ranges, const std::list<Mutation>& mutations,
                                          ReplicaNumber replica_number, ByteRange range,
                                          bool includes_discards);

void CheckRequestRange(ByteRange range, uint64_t max_length);
absl::Status MakeReplicaNotFoundError(ReplicaId replica_id);

}  // namespace sidewinder
