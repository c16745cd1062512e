#pragma once

#include "absl/container/node_hash_map.h"
#include "store/checkpoint_scheduler.h"
#include "store/extent_trimmer.h"
#include "store/layer_ranges.h"
#include "store/layered_snapshot_store.h"
#include "store/mutation_pipeline.h"
#include "store/partial_discards.h"
#include "store/replica_reader.h"
#include "store/stored_mark.h"

namespace sidewinder {

// A mounted store. Admits requests as space allows, and connects the components that carry them out.
class JournaledStore final : public Store, private MutationQueue {
 public:
  // `state` has just been checkpointed, so the journal is empty.
  JournaledStore(EventLoop& loop, std::unique_ptr<StoreState> state);

  const StoreIdentity& GetIdentity() const override { return state_->superblock.identity; }
  void StoreClusterId(ClusterId cluster_id, StatusCallback callback) override;
  StoreUsage GetUsage() const override;
  WriteMark GetWriteMark() const override;
  std::vector<WriteMark> GetMountHistory() const override;

  SnapshotStore& GetSnapshotStore() override { return snapshots_; }

  std::vector<ReplicaId> ListReplicas() const override;
  void CreateReplica(ReplicaId replica_id, std::string metadata, StatusCallback callback) override;
  void DeleteReplica(ReplicaId replica_id, StatusCallback callback) override;

  const std::string& GetMetadata(ReplicaId replica_id) const override;
  uint64_t GetAllocatedBytes(ReplicaId replica_id) const override {
    return CountLayerExtents(state_->extents, GetHead(replica_id)) * state_->layout.extent_size;
  }
  uint64_t GetLastWriteSequence(ReplicaId replica_id) const override;
  std::vector<ByteRange> GetWidenedIntentRanges(ReplicaId replica_id, size_t max_range_count) const override;
  bool IsIntentWidened(ReplicaId replica_id) const override {
    return GetHandle(replica_id).replica->intent.is_widened();
  }
  std::vector<ByteRange> GetAllocatedRanges(ReplicaId replica_id, ByteRange range) const override;
  std::optional<uint64_t> GetIntactWriteSequence(ReplicaId replica_id) const override;
  const std::optional<ReplayedWrites>& GetReplayedWrites(ReplicaId replica_id) const override;
  bool HasLostWrites(ReplicaId replica_id) const override;
  bool MayLackLastWrites(ReplicaId replica_id) const override;
  std::map<ReplicaId, RangeSet> GetSuspectRanges() const override;
  void SetDamageHandler(Task handler) override;
  uint64_t GetUnprotectedBytes(ReplicaId replica_id) const override;
  std::vector<ByteRange> GetUnprotectedRanges(ReplicaId replica_id, ByteRange range) const override;
  void ProtectRange(ReplicaId replica_id, ByteRange range, StatusCallback callback) override;
  void SetMetadata(ReplicaId replica_id, std::string metadata, StatusCallback callback) override;
  void ClearIntent(ReplicaId replica_id, uint64_t sequence, StatusCallback callback) override;

  void Read(ReplicaId replica_id, ByteRange range, TrafficClass traffic_class,
            ResultCallback<Buffer> callback) override;
  void ReadAndScrub(ReplicaId replica_id, ByteRange range, TrafficClass traffic_class,
                    ResultCallback<Buffer> callback) override;
  void ReadWithFailedWrites(ReplicaId replica_id, ByteRange range, ResultCallback<Buffer> callback) override;
  void Write(ReplicaId replica_id, uint64_t offset, Buffer data, StoreWriteOptions options,
             StatusCallback callback) override;
  void WriteZeroes(ReplicaId replica_id, ByteRange range, StoreWriteOptions options,
                   StatusCallback callback) override;
  void WriteUnreadable(ReplicaId replica_id, ByteRange range, StoreWriteOptions options,
                       StatusCallback callback) override;
  void SetDeferredWorkHandler(std::function<void(uint64_t)> handler) override {
    pipeline_.SetDeferredWorkHandler(std::move(handler));
  }
  bool HasWaitingWrite() const override { return !waiting_data_.empty(); }
  bool IsFailingWrites() const override {
    return state_->disk.IsFailingWrites() || !state_->read_only_error.ok();
  }
  ByteRange GetProbeArea() const override { return {kProbeOffset, kProbeAreaSize}; }
  DiskArea FindArea(uint64_t disk_offset) const override {
    return FindDiskArea(state_->layout, state_->area, disk_offset);
  }
  void Probe(ProbeKind kind, StatusCallback callback) override;

 private:
  using Request = MutationRequest;
  // A read that overlaps a failed mutation, whose outcome after a crash is still unknown.
  struct BlockedRead {
    ReplicaId replica_id = 0;
    ByteRange range;
    TrafficClass traffic_class{};
    ResultCallback<Buffer> callback;
    ReadMode mode{};
    uint64_t earlier_attempt_count = 0;
  };

  // A request of SubmitAfterEarlierRecords.
  struct BarrierRequest {
    uint64_t sequence = 0;
    Request request;
  };

  void SubmitRequest(Request request) override;
  void SubmitAfterEarlierRecords(Request request) override;
  void AdmitRequestNow(Request request) override { AdmitRequest(request); }
  bool CanAdmitRequest() const override { return !IsFailingWrites() && journal_.HasSpaceForMetadata(); }
  bool AcceptsDirectWrites() const override { return pipeline_.AcceptsDirectWrites(); }
  ReplicaHandle* FindUsableHandle(ReplicaId replica_id) override;
  ReplicaHandle& GetLayerHandle(Layer& layer) override;
  absl::Status CheckLayerLimit() const override { return CheckReplicaLimit(/*new_replica_count=*/0); }
  void CreateReplicaWithParent(ReplicaId replica_id, const std::string& metadata,
                               absl::AnyInvocable<absl::StatusOr<Layer*>()> find_parent,
                               StatusCallback callback) override;

  const ReplicaHandle& GetHandle(ReplicaId replica_id) const;
  const Layer& GetHead(ReplicaId replica_id) const { return *GetHandle(replica_id).replica->head; }
  // Returns null unless the replica or snapshot that a write or discard changes is usable.
  ReplicaHandle* FindDataHandle(const Request& request);
  template <typename Callback>
  void PostResult(Callback callback, absl::Status status);

  void StartRead(BlockedRead read);
  // See WriteBackCache::Client.
  size_t CountOutstandingWrites() const;
  bool HasWriteWaitedRecently() const;
  void SubmitMetadata(RecordType type, ReplicaId replica_id, const std::string& metadata,
                      absl::AnyInvocable<absl::StatusOr<Layer*>()> find_parent, StatusCallback callback);
  void ReleaseCompletedBarriers();
  // Returns false, and starts to reclaim space, if `request` has to wait.
  bool EnsureSpace(const Request& request);
  bool LacksExtents(const Request& request);
  // Returns true, and starts to reclaim them, if `request` needs extents that are about to become free.
  bool AwaitsExtents(const Request& request);
  // Requires EnsureSpace. Admits `request`, or moves it to `waiting_for_extents_`.
  void DispatchRequest(Request& request);
  void AdmitWaitingRequests();
  void AdmitRequest(Request& request);
  absl::Status PlanData(const Request& request, Mutation& mutation);
  absl::Status PlanMetadata(RecordType type, ReplicaId replica_id, const std::string& metadata,
                            Mutation& mutation);
  absl::Status CheckReplicaLimit(size_t new_replica_count) const;
  absl::Status AddHandle(ReplicaId replica_id, Layer* parent);
  void HandleApplied(const Mutation& mutation);
  void FreeDiscardedUnits(const Mutation& discard);
  void ScheduleExtentRelease();
  void HandleDiskError(const absl::Status& error);

  EventLoop& loop_;
  const std::unique_ptr<StoreState> state_;
  absl::node_hash_map<ReplicaId, ReplicaHandle> handles_;
  std::map<LayerNumber, ReplicaHandle> layer_handles_;  // Of the layers other than heads, once they are used.
  SequenceTracker sequences_;
  Journal journal_;
  RelocationPlanner relocations_{*state_};
  PartialDiscards partial_discards_{state_->layout.GetUnitSize()};
  MutationPipeline pipeline_;
  ReplicaReader reader_;
  ExtentTrimmer trimmer_;
  CheckpointScheduler checkpoints_;
  MarkWriter mark_writer_{loop_, state_->device, state_->disk, state_->superblock.checksum_seed, [this] {
                            return StoredMark{GetWriteMark(), sequences_.GetCompletedSequence(),
                                              state_->device.remap_table().GetStoredCount()};
                          }};
  LayeredSnapshotStore snapshots_{
      loop_, *state_, *this, reader_, relocations_, checkpoints_, pipeline_.mutations()};
  Task on_damage_ = [] {};
  Timer release_timer_{loop_};
  // The caller's own limits bound these five.
  std::list<BarrierRequest> barrier_requests_;
  std::list<Request> waiting_metadata_;
  std::list<Request> waiting_data_;
  std::list<Request>
      waiting_for_extents_;  // With the later requests that overlap them. Others overtake them.
  std::list<BlockedRead> blocked_reads_;
  MonotonicTime last_wait_time_;   // When a request last left one of the queues.
  size_t waiting_peak_count_ = 0;  // The most mutations in flight while writes have kept waiting.
  CallbackScope scope_;
};

}  // namespace sidewinder
