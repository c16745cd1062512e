#include "store/checkpoint.h"

#include "fmt/core.h"
#include "store/run_concurrently.h"

namespace sidewinder {
namespace {

// Bounds the time that one busy replica adds to each checkpoint.
constexpr size_t kMaxIntentRangeCount = 32768;
// Upper bounds of encoded sizes.
constexpr uint64_t kReplicaSizeWithoutIntent = Store::kMaxMetadataSize + 64;
constexpr uint64_t kIntentRangeSize = 8;

void EncodeReplica(const StoredReplica& replica, size_t max_range_count, pb::Checkpoint::Replica& message) {
  message.set_replica_id(replica.replica_id);
  message.set_metadata(replica.metadata);
  message.set_last_write_sequence(replica.last_write_sequence);
  uint64_t previous_end = 0;
  for (const ByteRange range : replica.intent.GetRanges(std::min(max_range_count, kMaxIntentRangeCount))) {
    message.add_intent_runs((range.offset - previous_end) / kIntentUnitSize);
    message.add_intent_runs(range.length / kIntentUnitSize);
    previous_end = range.end();
  }
}

bool DecodeReplica(const pb::Checkpoint::Replica& message, StoredReplica& replica) {
  replica.replica_id = message.replica_id();
  replica.metadata = message.metadata();
  replica.last_write_sequence = message.last_write_sequence();
  ByteRange range;
  for (int index = 0; index + 1 < message.intent_runs_size(); index += 2) {
    range = {range.end() + message.intent_runs(index) * kIntentUnitSize,
             message.intent_runs(index + 1) * kIntentUnitSize};
    if (!range.FitsIn(kMaxVolumeSize)) return false;
    replica.intent.AddRange(range, 0);
  }
  return message.replica_number() != 0 && replica.metadata.size() <= Store::kMaxMetadataSize;
}

pb::Checkpoint BuildCheckpoint(StoreState& state, const CheckpointOptions& options) {
  pb::Checkpoint checkpoint;
  for (const WriteMark mark : state.mounts) {
    pb::Checkpoint::Mount& mount = *checkpoint.add_mounts();
    mount.set_mount_id(mark.mount_id);
    mount.set_mark_sequence(mark.sequence);
    mount.set_mark_holes(EncodeHoleBitmap(mark.holes));
  }
  checkpoint.set_journal_seed(state.journal_seed);
  checkpoint.set_journal_epoch(options.journal_epoch);
  checkpoint.set_applied_sequence(options.applied_sequence);
  checkpoint.set_table_page_count(state.extents.table().GetPageCount());
  checkpoint.set_last_replica_number(state.last_replica_number);
  for (const auto& [replica_number, replica] : state.replicas) {
    // The replicas share the slot equally. Widening the intent ranges is safe, so a checkpoint always fits.
    const uint64_t size_limit =
        kCheckpointBytesPerReplica * state.layout.max_replica_count / state.replicas.size();
    pb::Checkpoint::Replica& message = *checkpoint.add_replicas();
    message.set_replica_number(replica_number);
    EncodeReplica(replica, (size_limit - kReplicaSizeWithoutIntent) / kIntentRangeSize, message);
  }
  return checkpoint;
}

// The volatile writes of one checkpoint. The methods are its steps, and repeat after a failed flush.
struct CheckpointFlusher : std::enable_shared_from_this<CheckpointFlusher> {
  CheckpointFlusher(StoreState& state, Task on_durable)
      : state(state),
        table_writes(state.extents.table().TakeDirtyPages()),
        on_durable(std::move(on_durable)) {}

  void FlushData() {
    state.cache.FlushDisk([self = shared_from_this()](FlushResult result) {
      result == FlushResult::kDurable ? self->WriteTablePages() : self->FlushData();
    });
  }

  void WriteTablePages() {
    if (table_writes.empty()) return on_durable();
    auto write_pages = [this](size_t index, Task done) {
      state.disk.Write(table_writes[index].offset, table_writes[index].pages, Durability::kVolatile,
                       TrafficClass::kMetadata, RunOnSuccess(std::move(done)));
    };
    RunConcurrently(table_writes.size(), state.cache.GetMaxConcurrency(), write_pages,
                    [self = shared_from_this()] { self->FlushTable(); });
  }

  void FlushTable() {
    state.cache.FlushDisk([self = shared_from_this()](FlushResult result) {
      result == FlushResult::kDurable ? self->on_durable() : self->WriteTablePages();
    });
  }

  StoreState& state;
  const std::vector<TableWrite> table_writes;
  Task on_durable;
};

}  // namespace

void WriteCheckpoint(StoreState& state, CheckpointOptions options, Task on_durable) {
  auto commit = [&state, checkpoint = BuildCheckpoint(state, options),
                 on_durable = std::move(on_durable)]() mutable {
    CommitCheckpoint(state, std::move(checkpoint), std::move(on_durable));
  };
  const auto flusher = std::make_shared<CheckpointFlusher>(state, std::move(commit));
  state.cache.StartDrain(options.write_back_concurrency);
  flusher->FlushData();
}

void CommitCheckpoint(StoreState& state, pb::Checkpoint checkpoint, Task on_durable) {
  checkpoint.set_checkpoint_number(++state.checkpoint_number);
  state.disk.Write(GetCheckpointOffset(state.layout, checkpoint),
                   {EncodeCheckpoint(state.superblock, checkpoint)}, Durability::kDurable,
                   TrafficClass::kMetadata, RunOnSuccess(std::move(on_durable)));
}

absl::Status LoadCheckpoint(const pb::Checkpoint& checkpoint, StoreState& state) {
  if (checkpoint.table_page_count() > state.layout.GetTablePageCount()) {
    return absl::DataLossError(
        fmt::format("the checkpoint's table_page_count={} exceeds the table's {} pages",
                    checkpoint.table_page_count(), state.layout.GetTablePageCount()));
  }
  state.checkpoint_number = checkpoint.checkpoint_number();
  state.journal_seed = checkpoint.journal_seed();
  state.last_replica_number = checkpoint.last_replica_number();
  for (const pb::Checkpoint::Mount& mount : checkpoint.mounts()) {
    state.mounts.push_back({mount.mount_id(), mount.mark_sequence(), DecodeHoleBitmap(mount.mark_holes())});
  }
  for (const pb::Checkpoint::Replica& message : checkpoint.replicas()) {
    if (message.replica_number() > state.last_replica_number ||
        !DecodeReplica(message, state.replicas[message.replica_number()])) {
      return absl::DataLossError(
          fmt::format("the checkpoint's entry for replica_id={:016x} is invalid", message.replica_id()));
    }
  }
  return absl::OkStatus();
}

}  // namespace sidewinder
