#include "store/checkpoint.h"

#include "base/coverage.h"
#include "base/status_macros.h"
#include "fmt/core.h"
#include "store/block_io.h"
#include "store/layer_records.h"
#include "store/partly_written_blocks.h"
#include "store/ranges.h"
#include "store/version_sums.h"

namespace sidewinder {
namespace {

// Bounds the time that one busy replica adds to each checkpoint.
constexpr size_t kMaxIntentRangeCount = 32768;
// The latest replayed writes are stored even below the intact sequence, since others may have overtaken them.
constexpr size_t kMinReplayedWriteCount = 32;
// Upper bounds of encoded sizes.
constexpr uint64_t kReplicaHeaderSize = 96;
constexpr uint64_t kRunSize = 10;
constexpr uint64_t kVersionSumSize = 10;
constexpr uint64_t kWriteSize = 32;
constexpr uint64_t kSectorRunSize = 12;
constexpr uint64_t kPageVersionSize = 5;
constexpr uint64_t kRetainedBlockSize = kBlockSize + 160;
constexpr uint64_t kMaxLogGeneration = uint64_t{1} << 48;  // Block numbers must not overflow.
// The flushes and commits of a checkpoint, and their share of its progress.
constexpr int kMaxStepCount = 8;
constexpr double kStepShare = 0.4;

using EncodedRuns = google::protobuf::RepeatedField<uint32_t>;

// `ranges` are sorted, disjoint and aligned to `unit_size`.
template <typename Runs = EncodedRuns>
Runs EncodeRuns(const std::vector<ByteRange>& ranges, uint64_t unit_size) {
  Runs runs;
  uint64_t previous_end = 0;
  for (const ByteRange range : ranges) {
    runs.Add((range.offset - previous_end) / unit_size);
    runs.Add(range.length / unit_size);
    previous_end = range.end();
  }
  return runs;
}

// Stops and returns false at a range that ends after `max_end`.
bool DecodeRuns(const auto& runs, uint64_t unit_size, uint64_t max_end,
                absl::FunctionRef<void(ByteRange)> visit) {
  ByteRange range;
  for (int index = 0; index + 1 < runs.size(); index += 2) {
    if (std::max(runs[index], runs[index + 1]) > max_end / unit_size) return false;
    range = {range.end() + runs[index] * unit_size, runs[index + 1] * unit_size};
    if (!range.FitsIn(max_end)) return false;
    visit(range);
  }
  return true;
}

// Returns how many of the latest replayed writes a merge may need.
size_t CountNeededWrites(const StoredReplica& replica) {
  if (!replica.replayed_writes) return 0;
  const std::vector<ReplayedWrites::Write>& writes = replica.replayed_writes->writes;
  const auto first_write = std::ranges::find_if(writes, [&](const ReplayedWrites::Write& write) {
    return write.sequence > replica.intact_write_sequence.value_or(UINT64_MAX);
  });
  return std::min(writes.size(), writes.end() - first_write + kMinReplayedWriteCount);
}

// The limits that make each replica's lists fit in the checkpoint.
struct ListLimits {
  size_t write_count = 0;
  size_t intent_range_count = 0;
};

// The replicas take at most `size` bytes together. Widening the intent ranges is safe, so the replayed writes
// get the space first, and only the longest lists are truncated.
ListLimits ChooseListLimits(const StoreState& state, uint64_t size) {
  const size_t replica_count = std::max<size_t>(state.replicas.size(), 1);
  uint64_t free_size = size;
  std::vector<size_t> write_counts;
  for (const auto& [replica_number, replica] : state.replicas) {
    free_size -= kReplicaHeaderSize + replica.metadata.size() + kRunSize;
    write_counts.push_back(CountNeededWrites(replica));
  }
  std::ranges::sort(write_counts);
  ListLimits limits;
  for (size_t index = 0; index < write_counts.size(); ++index) {
    // Each remaining list is at least this long, and grows from the previous limit to the new one.
    const uint64_t step_size = (write_counts.size() - index) * kWriteSize;
    const size_t step_count = std::min(write_counts[index] - limits.write_count, free_size / step_size);
    free_size -= step_count * step_size;
    limits.write_count += step_count;
    if (limits.write_count < write_counts[index]) break;
  }
  // The first limit keeps the checkpoints of many busy replicas short.
  const uint64_t intent_size = std::min(size / replica_count - kReplicaHeaderSize - Store::kMaxMetadataSize,
                                        free_size / replica_count + kRunSize);
  limits.intent_range_count = std::min(intent_size / kRunSize, kMaxIntentRangeCount);
  return limits;
}

void EncodeReplayedWrites(const StoredReplica& replica, size_t max_write_count,
                          pb::Checkpoint::Replica& message) {
  const size_t needed_count = CountNeededWrites(replica);
  const ReplayedWrites latest =
      replica.replayed_writes->SelectLatestWrites(std::min(max_write_count, needed_count));
  message.set_are_replayed_writes_truncated(latest.is_truncated || max_write_count < needed_count);
  message.set_replayed_base_sequence(latest.base_sequence);
  for (const ReplayedWrites::Write& write : latest.writes) {
    pb::Checkpoint::Write& entry = *message.add_replayed_writes();
    entry.set_offset(write.range.offset);
    entry.set_length(write.range.length);
    entry.set_sequence(write.sequence);
    entry.set_is_zero(write.is_zero);
  }
}

bool DecodeReplayedWrites(const pb::Checkpoint::Replica& message, ReplayedWrites& replayed) {
  replayed.base_sequence = message.replayed_base_sequence();
  replayed.is_truncated = message.are_replayed_writes_truncated();
  for (const pb::Checkpoint::Write& write : message.replayed_writes()) {
    const ByteRange range{write.offset(), write.length()};
    if (range.length == 0 || !range.IsAligned(kSectorSize) || !range.FitsIn(kMaxVolumeSize)) return false;
    replayed.writes.push_back({range, write.sequence(), write.is_zero()});
  }
  return true;
}

void EncodeReplica(const StoredReplica& replica, ListLimits limits, pb::Checkpoint::Replica& message) {
  message.set_replica_id(replica.replica_id);
  message.set_metadata(replica.metadata);
  message.set_last_write_sequence(replica.last_write_sequence);
  message.set_has_lost_writes(replica.has_lost_writes);
  message.set_may_lack_last_writes(replica.may_lack_last_writes);
  if (replica.intact_write_sequence) message.set_intact_write_sequence(*replica.intact_write_sequence);
  if (replica.replayed_writes) EncodeReplayedWrites(replica, limits.write_count, message);
  const std::vector<ByteRange> ranges = replica.intent.GetRanges(limits.intent_range_count);
  message.set_has_sector_intent(replica.intent.min_unit_size() == kSectorSize);
  if (message.has_sector_intent()) {
    *message.mutable_sector_intent_runs() =
        EncodeRuns<google::protobuf::RepeatedField<uint64_t>>(ranges, kSectorSize);
    message.set_is_sector_intent_exact(!replica.intent.is_widened() && ranges == replica.intent.GetRanges());
  } else {
    *message.mutable_intent_runs() = EncodeRuns(ranges, kIntentUnitSize);
  }
}

bool DecodeReplica(const pb::Checkpoint::Replica& message, StoredReplica& replica) {
  replica.replica_id = message.replica_id();
  replica.metadata = message.metadata();
  replica.last_write_sequence = message.last_write_sequence();
  replica.has_lost_writes = message.has_lost_writes();
  replica.may_lack_last_writes = message.may_lack_last_writes();
  if (message.has_intact_write_sequence()) replica.intact_write_sequence = message.intact_write_sequence();
  if (message.has_replayed_base_sequence() &&
      !DecodeReplayedWrites(message, replica.replayed_writes.emplace()))
    return false;
  if (message.has_sector_intent()) replica.intent.SetMinUnitSize(kSectorSize);
  const auto add_intent = [&](ByteRange range) { replica.intent.AddRange(range, 0); };
  const bool has_valid_intent =
      DecodeRuns(message.intent_runs(), kIntentUnitSize, kMaxVolumeSize, add_intent) &&
      DecodeRuns(message.sector_intent_runs(), kSectorSize, kMaxVolumeSize, add_intent);
  if (!message.is_sector_intent_exact()) replica.intent.MarkWidened();
  return has_valid_intent && message.replica_number() != 0 &&
         replica.metadata.size() <= Store::kMaxMetadataSize;
}

EncodedRuns EncodeReservedArea(const ReservedArea& area) {
  std::vector<ByteRange> ranges;
  for (const ExtentIndex extent : area.extents()) AppendRange(ranges, {extent, 1});
  return EncodeRuns(ranges, 1);
}

absl::Status DecodeReservedArea(const pb::Checkpoint& checkpoint, StoreState& state) {
  const EncodedRuns& runs = checkpoint.reserved_extent_runs();
  const uint32_t log_block_count = checkpoint.checksum_log_block_count();
  const uint32_t digest_count = checkpoint.checksum_log_digests_size();
  if (runs.empty() && log_block_count == 0) return absl::OkStatus();
  std::vector<ExtentIndex> extents;
  const bool fits_on_disk = DecodeRuns(runs, 1, state.layout.extent_count, [&](ByteRange run) {
    for (ExtentIndex extent = run.offset; extent < run.end(); ++extent) extents.push_back(extent);
  });
  if (!fits_on_disk || extents.size() != state.area.GetRequiredExtentCount() ||
      (digest_count != 0 && digest_count != log_block_count) ||
      checkpoint.checksum_log_generation() > kMaxLogGeneration) {
    return absl::DataLossError(
        fmt::format("the checkpoint's reserved area is invalid: extent_count={} log_block_count={}",
                    extents.size(), log_block_count));
  }
  state.area.SetExtents(std::move(extents));
  state.device.remap_table().AddSpareBlocks(state.area);
  const ConversionProgress progress{checkpoint.converted_page_count(), checkpoint.released_page_count()};
  if (log_block_count > state.area.GetLogBlockCount() ||
      progress.converted_page_count > state.area.GetBlockPageCount() ||
      progress.released_page_count > progress.converted_page_count) {
    return absl::DataLossError(
        fmt::format("the checkpoint's checksum table is invalid: log_block_count={} converted_page_count={} "
                    "released_page_count={}",
                    log_block_count, progress.converted_page_count, progress.released_page_count));
  }
  state.checksums.SetConversionProgress(progress);
  return absl::OkStatus();
}

void EncodeLogPosition(const StoreState& state, pb::Checkpoint& checkpoint) {
  const auto& [first_block, end_block, small_log_end_block, digests] = state.checksums.GetLogPosition();
  const uint64_t capacity = std::max<uint64_t>(state.area.small_log_block_count(), 1);
  checkpoint.set_small_log_end_block(small_log_end_block);
  checkpoint.set_checksum_log_generation(first_block / capacity);
  checkpoint.set_checksum_log_first_index(first_block % capacity);
  checkpoint.set_checksum_log_block_count(end_block - first_block);
  checkpoint.mutable_checksum_log_digests()->Assign(digests.begin(), digests.end());
  // The pages have the changes that the log has dropped, so their versions go with its position.
  const VersionTableSummary summary = state.checksums.versions().GetSummary();
  checkpoint.set_version_table_block_count(summary.block_count);
  checkpoint.mutable_version_table_sums()->Assign(summary.version_sums.begin(), summary.version_sums.end());
  checkpoint.set_page_version_limit(summary.version_limit);
  // So does the kind of page that has them.
  const ConversionProgress progress = state.checksums.GetConversionProgress();
  checkpoint.set_converted_page_count(progress.converted_page_count);
  checkpoint.set_released_page_count(progress.released_page_count);
}

// Each of these lists takes at most a quarter of the slot's free space, and is truncated beyond that.
void EncodeTruncatedLists(const StoreState& state, pb::Checkpoint& checkpoint) {
  checkpoint.clear_poisoned_sector_runs();
  checkpoint.clear_excess_page_versions();
  std::vector<ByteRange> ranges = state.split_blocks.poisoned_ranges().GetRuns();
  std::vector<PageVersion> versions = state.checksums.versions().ListExcessVersions();
  if (ranges.empty() && versions.empty()) return;
  const uint64_t slot_size = state.layout.GetCheckpointSlotSize();
  const uint64_t list_size = (slot_size - std::min(slot_size, checkpoint.ByteSizeLong() + kBlockSize)) / 4;
  ranges.resize(std::min(ranges.size(), list_size / kSectorRunSize));
  *checkpoint.mutable_poisoned_sector_runs() =
      EncodeRuns<google::protobuf::RepeatedField<uint64_t>>(ranges, kSectorSize);
  versions.resize(std::min(versions.size(), list_size / kPageVersionSize));
  checkpoint.mutable_excess_page_versions()->Assign(versions.begin(), versions.end());
}

pb::Checkpoint BuildCheckpoint(StoreState& state, const CheckpointOptions& options) {
  pb::Checkpoint checkpoint;
  for (const WriteMark mark : state.mounts) *checkpoint.add_mounts() = EncodeMount(mark);
  checkpoint.set_journal_seed(state.journal_seed);
  checkpoint.set_journal_epoch(options.journal_epoch);
  checkpoint.set_applied_sequence(options.applied_sequence);
  checkpoint.set_table_page_count(state.extents.table().GetPageCount());
  checkpoint.set_last_replica_number(state.last_replica_number);
  checkpoint.set_remapped_block_count(state.device.remap_table().GetStoredCount());
  const ExtentRun untrimmed = state.extents.allocator().GetUntrimmedBounds();
  checkpoint.set_untrimmed_first_extent(untrimmed.first_extent);
  checkpoint.set_untrimmed_extent_count(untrimmed.extent_count);
  *checkpoint.mutable_reserved_extent_runs() = EncodeReservedArea(state.area);
  const uint64_t version_sum_count = std::min(state.layout.GetTablePageCount(), kMaxVersionSumCount) +
                                     std::min(state.area.GetVersionBlockCount(), kMaxVersionSumCount);
  const uint64_t other_size = EncodeLayers(state, checkpoint) + version_sum_count * kVersionSumSize +
                              checkpoint.reserved_extent_runs_size() / 2 * kRunSize +
                              state.area.GetLogBlockCount() * sizeof(uint32_t) +
                              state.layout.GetMaxRetainedBlockCount() * kRetainedBlockSize;
  const ListLimits limits =
      ChooseListLimits(state, kCheckpointBytesPerReplica * state.layout.max_replica_count - other_size);
  for (const auto& [replica_number, replica] : state.replicas) {
    pb::Checkpoint::Replica& message = *checkpoint.add_replicas();
    message.set_replica_number(replica_number);
    EncodeReplica(replica, limits, message);
  }
  return checkpoint;
}

void WriteNextSlot(StoreState& state, Task on_durable) {
  pb::Checkpoint& checkpoint = state.last_checkpoint;
  checkpoint.set_checkpoint_number(checkpoint.checkpoint_number() + 1);
  state.cache.RecordCheckpointStep();
  state.disk.Write(GetCheckpointOffset(state.layout, checkpoint),
                   {EncodeCheckpoint(state.superblock, checkpoint)}, Durability::kDurable,
                   TrafficClass::kMetadata, RunOnSuccess(std::move(on_durable)));
}

// One checkpoint. The methods are its steps, in order. Those from StartRound to FinishRound repeat until the
// drain has ended. Volatile writes are repeated after a failed flush.
struct CheckpointWriter : std::enable_shared_from_this<CheckpointWriter> {
  CheckpointWriter(StoreState& state, const CheckpointOptions& options, Task on_durable)
      : state(state),
        checkpoint(BuildCheckpoint(state, options)),
        table_pages(state.extents.table().TakeDirtyPages(state.last_checkpoint.checkpoint_number() + 1)),
        on_durable(std::move(on_durable)) {
    const std::vector<uint64_t> version_sums = state.extents.table().GetVersionSums();
    checkpoint.mutable_table_version_sums()->Assign(version_sums.begin(), version_sums.end());
  }

  size_t CountUnwrittenBlocks() const {
    const WriteBackCache::BlockCounts& counts = state.cache.GetBlockCounts();
    return counts.undrained + counts.undrained_incomplete + 2 * state.checksums.GetAwaitedPageCount() +
           2 * table_pages.size() - std::min(table_write_count, 2 * table_pages.size());
  }

  double GetUnwrittenFraction() const {
    return std::min(1.0, CountUnwrittenBlocks() / (initial_block_count + 1.0));
  }

  void FinishStep() { finished_step_count = std::min(finished_step_count + 1, kMaxStepCount - 1); }

  double GetProgress() const {
    const double unwritten_fraction = GetUnwrittenFraction();
    return (1 - kStepShare) * (1 - unwritten_fraction) + kStepShare * finished_step_count / kMaxStepCount;
  }

  // Split blocks are listed when they are complete. The other blocks drain first, or a write could split one
  // of them after the list is fixed. A partly written block without checksums is not split, but its
  // completion may still retain it.
  void StartRound() {
    auto seal_log = [self = shared_from_this()] {
      self->state.checksums.SealLog([self] { self->ListPartlyWrittenBlocks(); });
    };
    const WriteBackCache::BlockCounts& counts = state.cache.GetBlockCounts();
    counts.undrained_split + counts.undrained_incomplete == 0 ? seal_log() : state.cache.AwaitDrain(seal_log);
  }

  // Runs at the seal, so each change so far is in the log, in the list, retained, or left for another round.
  void ListPartlyWrittenBlocks() {
    pb::Checkpoint& previous = state.last_checkpoint;
    *previous.mutable_reserved_extent_runs() = checkpoint.reserved_extent_runs();
    EncodeLogPosition(state, previous);
    EncodeLogPosition(state, checkpoint);
    EncodeRetainedSectors(state.cache, checkpoint);
    state.has_retained_sectors |= !checkpoint.retained_sectors().empty();
    EncodeTruncatedLists(state, previous);
    EncodeTruncatedLists(state, checkpoint);
    size_t max_block_count = 0;
    if (state.cache.GetBlockCounts().undrained_split > 0) {
      max_block_count = std::min(GetSplitBlockCapacity(state.layout, checkpoint),
                                 GetSplitBlockCapacity(state.layout, previous));
    }
    split_list = state.split_blocks.ListHeldBlocks(max_block_count);
    WriteChecksums();
  }

  void WriteChecksums() {
    FinishStep();
    state.cache.RecordCheckpointStep();
    state.checksums.WriteLog([self = shared_from_this()] { self->FlushData(); });
  }

  // With a list, FlushSplitBlocks ends the drain. Until the release, guests keep ending the hold of some
  // blocks.
  void FlushData() {
    FinishStep();
    state.cache.RecordCheckpointStep();
    state.cache.FlushDisk(
        [self = shared_from_this()](FlushResult result) {
          result == FlushResult::kDurable ? self->CommitChecksums() : self->WriteChecksums();
        },
        /*awaits_drain=*/split_list.blocks.empty());
  }

  bool NeedsAnotherRound() const { return !split_list.is_complete || !state.cache.HasFlushedDrain(); }

  // The previous checkpoint must list the split blocks before they are written. It must also refer to the
  // log before the table changes, since replay trusts that a valid unit has its checksums.
  void CommitChecksums() {
    FinishStep();
    EncodeSplitBlocks(state.layout, split_list.blocks, &ListedBlock::checksums, checkpoint);
    const bool is_drained = split_list.blocks.empty() && !NeedsAnotherRound();
    if (is_drained && table_pages.empty()) return CommitBothSlots();
    EncodeSplitBlocks(state.layout, split_list.blocks, &ListedBlock::initial_checksums,
                      state.last_checkpoint);
    CommitLastCheckpoint([self = shared_from_this(), is_drained] {
      self->FinishStep();
      is_drained ? self->WriteTablePages() : self->WriteSplitBlocks();
    });
  }

  // The list adds newer blocks to the drain, which must not take back any progress.
  void WriteSplitBlocks() {
    const double unwritten_fraction = GetUnwrittenFraction();
    for (auto block = split_list.blocks.rbegin(); block != split_list.blocks.rend(); ++block)
      state.cache.ReleaseBlock(block->offset);
    if (unwritten_fraction > 0) initial_block_count = CountUnwrittenBlocks() / unwritten_fraction;
    FlushSplitBlocks();
  }

  void FlushSplitBlocks() {
    state.cache.FlushDisk([self = shared_from_this()](FlushResult result) {
      result == FlushResult::kDurable ? self->FinishRound() : self->FlushSplitBlocks();
    });
  }

  void FinishRound() {
    state.cache.HoldReleasedBlocks();
    if (!NeedsAnotherRound()) return table_pages.empty() ? CommitBothSlots() : WriteTablePages();
    CountRareBranch("store.split_list_repeated");
    StartRound();
  }

  void WriteTablePages() {
    std::vector<uint32_t> page_indexes;
    for (const EncodedPage& page : table_pages) page_indexes.push_back(page.index);
    auto get_page = [this](size_t index) {
      ++table_write_count;
      return table_pages[index % table_pages.size()].bytes;
    };
    WriteBlocks(state.disk, state.area.ListTablePageOffsets(page_indexes), state.cache.GetMaxConcurrency(),
                get_page, [self = shared_from_this()] { self->FlushTable(); });
  }

  void FlushTable() {
    state.cache.FlushDisk([self = shared_from_this()](FlushResult result) {
      result == FlushResult::kDurable ? self->CommitBothSlots() : self->WriteTablePages();
    });
  }

  void CommitBothSlots() {
    FinishStep();
    checkpoint.set_checkpoint_number(state.last_checkpoint.checkpoint_number());
    state.last_checkpoint = std::move(checkpoint);
    state.has_retained_sectors = !state.last_checkpoint.retained_sectors().empty();
    CommitLastCheckpoint([self = shared_from_this()] {
      self->state.checksums.FinishCheckpoint(self->state.last_checkpoint.converted_page_count());
      self->on_durable();
    });
  }

  void CommitLastCheckpoint(Task on_committed) {
    CommitCheckpoint(state, std::move(on_committed), [self = shared_from_this()] { self->FinishStep(); });
  }

  StoreState& state;
  pb::Checkpoint checkpoint;
  const std::vector<EncodedPage> table_pages;
  Task on_durable;
  SplitBlockList split_list;  // Of the present round.
  size_t initial_block_count = 0;
  size_t table_write_count = 0;
  int finished_step_count = 0;
};

}  // namespace

CheckpointProgress WriteCheckpoint(StoreState& state, CheckpointOptions options, Task on_durable) {
  const auto writer = std::make_shared<CheckpointWriter>(state, options, std::move(on_durable));
  state.cache.StartDrain(options.write_back_concurrency);
  state.cache.StartWriteBack();
  writer->StartRound();
  writer->initial_block_count = writer->CountUnwrittenBlocks();
  return [writer] { return writer->GetProgress(); };
}

void CommitCheckpoint(StoreState& state, Task on_durable, Task on_first_slot) {
  auto finish = [&state, on_durable = std::move(on_durable)]() mutable {
    state.committed_checkpoint_number = state.last_checkpoint.checkpoint_number() - 1;
    if (!state.last_checkpoint.reserved_extent_runs().empty())
      state.device.remap_table().AddSpareBlocks(state.area);
    state.checksums.versions().SetVersionLimit(state.last_checkpoint.page_version_limit());
    on_durable();
  };
  WriteNextSlot(state,
                [&state, on_first_slot = std::move(on_first_slot), finish = std::move(finish)]() mutable {
                  on_first_slot();
                  WriteNextSlot(state, std::move(finish));
                });
}

absl::Status LoadCheckpoint(StoreState& state) {
  const pb::Checkpoint& checkpoint = state.last_checkpoint;
  if (checkpoint.table_page_count() > state.layout.GetTablePageCount()) {
    return absl::DataLossError(
        fmt::format("the checkpoint's table_page_count={} exceeds the table's {} pages",
                    checkpoint.table_page_count(), state.layout.GetTablePageCount()));
  }
  state.journal_seed = checkpoint.journal_seed();
  state.last_replica_number = checkpoint.last_replica_number();
  for (const pb::Checkpoint::Mount& mount : checkpoint.mounts()) state.mounts.push_back(DecodeMount(mount));
  for (const pb::Checkpoint::Replica& message : checkpoint.replicas()) {
    if (message.replica_number() > state.last_replica_number ||
        !DecodeReplica(message, state.replicas[message.replica_number()])) {
      return absl::DataLossError(
          fmt::format("the checkpoint's entry for replica_id={:016x} is invalid", message.replica_id()));
    }
  }
  SW_RETURN_IF_ERROR(LoadLayers(state));
  if (!DecodeRuns(checkpoint.poisoned_sector_runs(), kSectorSize,
                  state.layout.GetExtentOffset(state.layout.extent_count),
                  [&](ByteRange range) { state.split_blocks.poisoned_ranges().Add(range); }))
    return absl::DataLossError("the checkpoint's poisoned_sector_runs exceed the disk");
  SW_RETURN_IF_ERROR(DecodeReservedArea(checkpoint, state));
  if (checkpoint.version_table_block_count() <= state.area.GetVersionBlockCount()) return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("the checkpoint's version_table_block_count={} exceeds the table's {} blocks",
                  checkpoint.version_table_block_count(), state.area.GetVersionBlockCount()));
}

ChecksumLogPosition DecodeLogPosition(const StoreState& state) {
  const pb::Checkpoint& checkpoint = state.last_checkpoint;
  const uint64_t first_block = checkpoint.checksum_log_generation() * state.area.small_log_block_count() +
                               checkpoint.checksum_log_first_index();
  const uint64_t end_block = first_block + checkpoint.checksum_log_block_count();
  return {first_block,
          end_block,
          checkpoint.has_small_log_end_block() ? checkpoint.small_log_end_block() : end_block,
          {checkpoint.checksum_log_digests().begin(), checkpoint.checksum_log_digests().end()}};
}

std::vector<uint64_t> DecodeTableVersionSums(const pb::Checkpoint& checkpoint) {
  if (checkpoint.table_version_sum() != 0) return {checkpoint.table_version_sum()};
  return {checkpoint.table_version_sums().begin(), checkpoint.table_version_sums().end()};
}

VersionTableSummary DecodeVersionSummary(const pb::Checkpoint& checkpoint) {
  return {checkpoint.version_table_block_count(),
          {checkpoint.version_table_sums().begin(), checkpoint.version_table_sums().end()},
          checkpoint.page_version_limit(),
          {checkpoint.excess_page_versions().begin(), checkpoint.excess_page_versions().end()}};
}

}  // namespace sidewinder
