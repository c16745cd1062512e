#pragma once

#include <deque>
#include <optional>

#include "proto/access.pb.h"
#include "proto/data.pb.h"
#include "proto/replica.pb.h"
#include "replica/generation_store.h"
#include "replica/intent_list_budget.h"
#include "replica/trend_meter.h"
#include "replica/write_trackers.h"
#include "store/store.h"

namespace sidewinder {

// The fence and the metadata of one replica.
//
// Metadata changes in memory at once and is then stored in full, so after a disk error memory is ahead of the
// disk. Every reply that depends on metadata therefore follows a successful store of its own.
class LocalReplica {
 public:
  // Callers enforce these, so that the metadata fits into the store. Its other fields take under 512 bytes.
  static constexpr size_t kMaxStoreRecordRequestSize = 424;
  static constexpr size_t kMaxClearIntentRequestSize = 284;
  static constexpr size_t kMaxLabelSize = 256;
  static_assert(kMaxStoreRecordRequestSize + kMaxClearIntentRequestSize + kMaxLabelSize + 512 <=
                Store::kMaxMetadataSize);

  LocalReplica(Store& store, GenerationStore& generations, IntentListBudget& intent_list_budget, ReplicaId id,
               pb::ReplicaMetadata metadata, bool is_new);

  ReplicaId id() const { return id_; }
  bool IsSoleMember() const;
  const pb::ReplicaMetadata& metadata() const { return metadata_; }
  // A restore of etcd must not adopt a size that a restart would lose.
  const std::string& GetDurableLabel() const { return durable_label_ ? *durable_label_ : metadata_.label(); }
  // True if a SetLabel may have succeeded without reaching the disk, in this mount or an earlier one.
  bool MayLackLabelUpdate() const;
  uint64_t GetVolumeSize() const { return std::max(label_size_bytes_, metadata_.granted_size_bytes()); }
  ReplicaTraffic& traffic() { return traffic_; }
  WriteTrackers& write_trackers() { return write_trackers_; }
  // Must precede each write of a stream.
  void RecordWrite(ByteRange range, uint64_t sequence);
  // Must precede its acknowledgement.
  void RecordWriteSuccess();
  // True if the server or a controller has found that the disk lacks writes, so that no snapshot is usable.
  bool HasProvenRollback() const { return metadata_.rolled_back() && !metadata_.is_rollback_unproven(); }
  bool IsOpen() const { return is_open_; }
  // True if no host has or awaits a stream, and none needs to compare its write marks with this mount any
  // more.
  bool IsAbandoned() const { return !end_handler_ && (is_checked_ || IsWrittenSinceMount()); }
  bool IsCurrentStream(const pb::StreamId& stream) const { return is_open_ && IsLatestStream(stream); }
  // No host with a lower generation may open the replica. Absent while it is *unconfirmed*: the disk may have
  // lost a fence, so no host may open it at all.
  std::optional<uint64_t> min_generation() const { return min_generation_; }
  // `generation` must not be below any fence that the replica has had. Has no effect once it is confirmed.
  void ConfirmGeneration(uint64_t generation);
  // Requires min_generation().
  bool IsFenced(const pb::StreamId& stream) const;
  // Returns the highest fence of a session other than that of `fence`.
  const pb::Fence& GetPreviousFence(const pb::Fence& fence) const;

  // True if the replica has had a later grant that supersedes it; see pb::AccessGrant.
  bool IsGrantSuperseded(const pb::AccessGrant& grant) const;
  // Keeps `grant` if it is the latest, and then ends the stream of a superseded one. Returns whether the
  // metadata has changed. The next metadata update stores it.
  bool AdoptGrant(const pb::AccessGrant& grant);
  // As AdoptGrant, and starts that update.
  void StoreGrant(const pb::AccessGrant& grant);
  // False if `range` exceeds every size that a controller has stated. A label alone may lack a resize, so the
  // result is true until a grant states a size.
  bool IsInsideVolume(ByteRange range) const;

  // Requires !IsFenced(stream). Ends the previous stream, waits for its disk operations, and stores the
  // fence. `end_handler` runs when a later open, a flag or a deletion ends this stream, and must call
  // CloseStream.
  void OpenStream(const pb::StreamId& stream, bool accepts_read_only, Task end_handler,
                  ResultCallback<pb::OpenReply> callback);
  // Returns what the open of `stream` would answer now, if that open waits for the disk. Earlier generations
  // are already fenced, but their unacknowledged writes may still land.
  std::optional<pb::OpenReply> GetPendingOpenReply(const pb::StreamId& stream);
  // Drops the handler and the callback of OpenStream.
  void CloseStream();
  // Ends the stream, then runs `task` once no disk operation is outstanding, possibly inside the call.
  // An open does not wait for label updates, which belong to no stream and can overlap without end.
  void EndStreamAndDrain(Task task);

  // Bracket each disk operation of a stream.
  void BeginOperation() { ++operation_count_; }
  void EndOperation();

  // Fails with Unavailable while too many updates wait for the disk.
  absl::Status CheckUpdateCapacity() const;
  void SetLabel(const std::string& label, StatusCallback callback);
  void SetCopySource(ReplicaId source_id, StatusCallback callback);
  void SetDamagedRuns(const pb::RangeList& ranges, StatusCallback callback);
  void StoreRecord(const pb::StoreRecordRequest& request, StatusCallback callback);
  void ClearIntent(const pb::ClearIntentRequest& request, StatusCallback callback);

  // Durably notes a mark that the disk does not cover, and sets the rolled_back flag unless the replica owes
  // nothing to it.
  void RecordLostMark(WriteMark lost_mark, StatusCallback callback);

 private:
  // True if the replica was created in this mount, has recorded `lost_mark` before, or a host has written to
  // it or stored a record after that mark. An open is no evidence: its host may be lost before it sets the
  // flag. The server's own mark shows such a write in an earlier mount.
  bool IsChecked(WriteMark lost_mark) const;
  bool IsWrittenSinceMount() const { return store_.GetLastWriteSequence(id_) > mount_write_sequence_; }
  void AddIntent(ByteRange range, uint64_t sequence);
  std::vector<ByteRange> GetExactIntentRanges(size_t max_range_count) const;
  void ClearBlockIntent(uint64_t sequence);
  void StoreMetadata(StatusCallback callback);
  bool IsLatestStream(const pb::StreamId& stream) const;
  void RaiseMinGeneration(uint64_t generation);
  pb::OpenReply MakeOpenReply();
  void ReportIntent(pb::OpenReply& reply);
  void OpenIfReadable(const absl::Status& write_error);
  void FinishOpen(const absl::Status& status, bool is_read_only = false);
  // A read-only last copy needs a replacement. True if its size is stored, and MayLackLabelUpdate() holds
  // after any crash.
  bool CanAcceptUnstoredLabel(const std::string& update) const;

  Store& store_;
  GenerationStore& generations_;
  IntentListBudget& intent_list_budget_;
  GenerationStore::MarkWriter store_mark_;  // Opened by the first write.
  const ReplicaId id_;
  std::optional<uint64_t> min_generation_;
  pb::ReplicaMetadata metadata_;
  uint64_t label_size_bytes_;                 // The volume size in the label of `metadata_`.
  std::optional<std::string> durable_label_;  // Set while the label in `metadata_` is not stored.
  bool is_checked_;
  const uint64_t mount_write_sequence_;
  bool has_server_mark_ = false;  // At the mount.
  bool is_open_ = false;
  bool is_storing_early_fence_ = false;
  // True if the record on the disk, and each that may still reach it, names only this replica.
  bool is_durable_sole_member_ = IsSoleMember();
  google::protobuf::RepeatedField<ReplicaId> durable_member_ids_ = metadata_.record().in_sync_replica_ids();
  uint64_t closed_stream_count_ = 0;  // Identifies the current stream in callbacks.
  Task end_handler_;
  ResultCallback<pb::OpenReply> open_callback_;
  uint64_t operation_count_ = 0;  // Metadata updates included.
  uint64_t metadata_update_count_ = 0;
  uint64_t label_update_count_ = 0;  // Of those updates.
  uint64_t last_update_number_ = 0;
  Task drain_task_;
  WriteTrackers write_trackers_;
  ReplicaTraffic traffic_;
  // The write intent of this mount, in finer units than the store's. It proves that a stale peer's block is
  // current where this replica's is damaged. It is complete once a clear has removed the earlier mounts'
  // intent.
  IntentMap block_intent_{kBlockSize, IntentMap::kDefaultMaxRegionCount};
  IntentMap sector_intent_{kSectorSize,
                           IntentMap::kDefaultMaxRegionCount};  // Of the writes of partial blocks.
  bool is_block_intent_complete_ = false;
  // Only for a replica with unprotected data: its last writes and their sequences, oldest first.
  std::optional<std::deque<std::pair<ByteRange, uint64_t>>> last_writes_;
  uint64_t last_writes_base_sequence_ = 0;  // See OpenReply.
};

}  // namespace sidewinder
