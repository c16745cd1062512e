#include <numeric>

#include "base/coverage.h"
#include "base/status_macros.h"
#include "fmt/core.h"
#include "spdlog/spdlog.h"
#include "store/block_io.h"
#include "store/checksum.h"
#include "store/journal_replay.h"
#include "store/journaled_store.h"
#include "store/layer_records.h"
#include "store/partly_written_blocks.h"
#include "store/replay_payloads.h"
#include "store/run_concurrently.h"

namespace sidewinder {
namespace {

constexpr size_t kBlockReadConcurrency = 64;
constexpr size_t kReadConcurrency = 8;
constexpr size_t kWriteBackConcurrency = 128;
constexpr uint64_t kUnknownEpoch = UINT64_MAX;

absl::Status ValidateReplicas(const StoreState& state) {
  absl::btree_set<ReplicaId> replica_ids;
  for (const auto& [replica_number, replica] : state.replicas) replica_ids.insert(replica.replica_id);
  if (replica_ids.size() == state.replicas.size() &&
      CountReplicaSlots(replica_ids.size(), state.layers.layers().size()) <= state.layout.max_replica_count) {
    return absl::OkStatus();
  }
  return absl::DataLossError(fmt::format("invalid replicas: replica_count={} distinct_id_count={}",
                                         state.replicas.size(), replica_ids.size()));
}

// An unreadable sector is damage, and no sign of a torn write. Rejecting the write for it would lose the
// whole of a write that may have been acknowledged. Stored poison is merely what the write did not reach.
bool IsDirectWriteIntact(const JournalEntry& entry, const Buffer& data, StoreState& state) {
  if (entry.checksums.empty())
    return ComputeChecksum(data.span(), state.journal_seed) == entry.record.operand;
  const SectorChecksums checksums = ComputeSectorChecksums(data.span());
  if (checksums.size() != entry.checksums.size()) return false;
  const uint64_t offset = entry.record.GetDirectRange(state.layout).offset;
  for (size_t index = 0; index < checksums.size(); ++index) {
    if (checksums[index] != entry.checksums[index] &&
        !state.device.IsUnreadable(offset + index * kSectorSize))
      return false;
  }
  return true;
}

// Returns 0 if `segment` has no batch.
uint64_t FindLatestEpoch(const Buffer& segment, uint64_t seed) {
  uint64_t epoch = 0;
  for (uint64_t offset = 0; offset < segment.size(); offset += kBlockSize)
    epoch = std::max(epoch, DecodeBatchEpoch(segment.Slice(offset, kBlockSize), seed + offset).value_or(0));
  return epoch;
}

// One mount of a disk with a valid superblock. The methods are its steps, in order. It writes nothing until
// it has read and checked everything, and lives for as long as it has a disk operation in flight.
class Mount {
 public:
  Mount(EventLoop& loop, Disk& disk, Superblock superblock, const Buffer& header_area,
        const MountOptions& options, ResultCallback<std::unique_ptr<Store>> callback)
      : loop_(loop),
        state_(std::make_unique<StoreState>(loop, disk, std::move(superblock))),
        layout_(state_->layout),
        accepts_unreadable_journal_(options.accepts_unreadable_journal),
        is_read_only_(options.is_read_only),
        min_mount_count_(options.min_mount_count),
        callback_(std::move(callback)) {
    state_->read_only_error = options.space_error;
    state_->decode_replica_size = options.decode_replica_size;
    state_->device.remap_table().LoadTable(header_area);
    has_unreadable_evidence_ = state_->device.remap_table().HasUnreadableSlot();
  }

  // A killed process may have left writes in the disk's cache. What the mount reads must not change later.
  void FlushDisk(std::weak_ptr<void> self) {
    state_->disk.AbortOnError(std::move(self), [this](absl::Status status) { callback_(std::move(status)); });
    if (is_read_only_) return ReadStoredMark();
    state_->disk.Flush([this](FlushResult) { ReadStoredMark(); });
  }

 private:
  // Its block may have been remapped.
  void ReadStoredMark() {
    state_->disk.Read({kStoredMarkOffset, kBlockSize}, [this](const Buffer& block) {
      RecordReadErrors(block);
      stored_mark_ = DecodeStoredMark(block, state_->superblock.checksum_seed);
      ReadCheckpoints();
    });
  }

  void ReadCheckpoints() {
    const uint64_t first_offset = layout_.GetCheckpointOffset(0);
    const uint64_t second_offset = layout_.GetCheckpointOffset(1);
    slot_ranges_ = {{first_offset, kBlockSize}, {second_offset, kBlockSize}};
    auto extend_range = [this](size_t slot, const Buffer& first_block) {
      RecordReadErrors(first_block);
      slot_ranges_[slot].length = GetCheckpointReadSize(layout_, first_block);
      return absl::OkStatus();
    };
    ReadRanges(slot_ranges_, extend_range, [this] { ChooseCheckpoint(); });
  }

  void ChooseCheckpoint() {
    auto keep_latest = [this](size_t slot, const Buffer& bytes) {
      RecordReadErrors(bytes);
      std::optional<pb::Checkpoint> checkpoint = DecodeCheckpoint(state_->superblock, slot, bytes);
      if (checkpoint && checkpoint->checkpoint_number() > checkpoint_.checkpoint_number()) {
        checkpoint_ = *std::move(checkpoint);
      }
      return absl::OkStatus();
    };
    ReadRanges(slot_ranges_, keep_latest, [this] { ReadTable(); });
  }

  void ReadTable() {
    if (checkpoint_.checkpoint_number() == 0)
      return Fail(absl::DataLossError("both checkpoints are corrupt"));
    if (absl::Status status = LoadCheckpoint(*state_); !status.ok()) return Fail(status);
    has_lost_writes_ = checkpoint_.has_lost_writes() ||
                       state_->device.remap_table().GetRemappedCount() < checkpoint_.remapped_block_count();
    ExtentTable& table = state_->extents.table();
    table.StartLoading(checkpoint_.table_page_count());
    std::vector<uint32_t> pages(table.GetPageCount());
    std::iota(pages.begin(), pages.end(), 0);
    auto load_page = [&table](size_t index, const Buffer& bytes) {
      table.LoadPage(index % table.GetPageCount(), bytes);
    };
    ReadBlocks(state_->disk, state_->area.ListTablePageOffsets(pages), kBlockReadConcurrency, load_page,
               [this] {
                 const absl::Status status = IndexTable();
                 status.ok() ? ReadRetainedBlocks() : Fail(status);
               });
  }

  absl::Status IndexTable() {
    ExtentMap& extents = state_->extents;
    SW_RETURN_IF_ERROR(extents.table().FinishLoading(state_->area.IsAllocated() ? 2 : 1,
                                                     DecodeTableVersionSums(checkpoint_)));
    RequireCheckpoint(extents.table().GetHighestVersion());
    SW_RETURN_IF_ERROR(extents.IndexTable(ListExtentOwners(*state_)));
    for (const ExtentIndex extent : state_->area.extents()) {
      if (!extents.allocator().IsClaimable(extent))
        return absl::DataLossError(fmt::format("the reserved extent={} belongs to a replica", extent));
      extents.allocator().ClaimExtent(extent);
    }
    return ValidatePartlyWrittenBlocks(*state_);
  }

  // Tells the device which of them are still unreadable, so that it verifies a write that replay completes.
  void ReadRetainedBlocks() {
    absl::btree_set<uint64_t> offsets;
    for (const auto& sectors : checkpoint_.retained_sectors())
      offsets.insert(AlignDown(sectors.offset(), kBlockSize));
    ReadBlocks(
        state_->disk, {offsets.begin(), offsets.end()}, kBlockReadConcurrency, [](size_t, const Buffer&) {},
        [this] { ReadChecksumLog(); });
  }

  void ReadChecksumLog() {
    if (state_->mounts.empty()) return FinishReading();  // A new store has neither log nor journal.
    state_->checksums.LoadLog(DecodeLogPosition(*state_), [this](bool is_complete) {
      has_lost_writes_ |= !is_complete;
      LoadPartlyWrittenBlocks(*state_);
      ReadVersionTable();
    });
  }

  void ReadVersionTable() {
    state_->checksums.versions().LoadTable(DecodeVersionSummary(checkpoint_), [this](bool is_complete) {
      has_lost_writes_ |= !is_complete;
      ReadMarkers();
    });
  }

  // A segment's first batch stands in for a damaged marker. It may be unwritten while later batches are
  // acknowledged, so the segment of an unreadable marker is scanned whatever its first block holds.
  void ReadMarkers() {
    std::vector<uint64_t> offsets(2 * layout_.segment_count);
    for (uint32_t segment = 0; segment < layout_.segment_count; ++segment) {
      offsets[segment] = layout_.GetMarkerOffset(segment);
      offsets[layout_.segment_count + segment] = layout_.GetSegmentOffset(segment);
    }
    segment_epochs_.resize(layout_.segment_count);
    auto keep_latest_epoch = [this, offsets](size_t index, const Buffer& block) {
      const auto decode_epoch = index < layout_.segment_count ? DecodeMarker : DecodeBatchEpoch;
      std::optional<uint64_t>& epoch = segment_epochs_[index % layout_.segment_count];
      epoch = std::max(epoch, decode_epoch(block, state_->journal_seed + offsets[index]));
      if (index < layout_.segment_count && state_->device.poison().HasUnreadableSector(block.span()))
        epoch = kUnknownEpoch;
    };
    ReadBlocks(state_->disk, offsets, kBlockReadConcurrency, keep_latest_epoch, [this] { ReadSegments(); });
  }

  void ReadSegments() {
    // Newest first, since an epoch usually opens its segments in ascending order.
    std::vector<uint32_t> segments(layout_.segment_count);
    std::iota(segments.begin(), segments.end(), 0);
    std::ranges::sort(segments, std::greater(),
                      [this](uint32_t segment) { return std::pair(segment_epochs_[segment], segment); });
    std::vector<ByteRange> ranges;
    std::vector<uint64_t> epochs;
    for (const uint32_t segment : segments) {
      const std::optional<uint64_t> epoch = segment_epochs_[segment];
      if (!epoch || *epoch < checkpoint_.journal_epoch()) continue;
      ranges.push_back({layout_.GetSegmentOffset(segment), layout_.segment_size});
      epochs.push_back(*epoch);
    }
    auto decode_segment = [this, ranges, epochs, payloads = ReplayPayloads(layout_)](
                              size_t index, const Buffer& bytes) mutable {
      SegmentImage segment{bytes, epochs[index], state_->journal_seed + ranges[index].offset};
      if (segment.epoch == kUnknownEpoch)
        segment.epoch = std::max(checkpoint_.journal_epoch(), FindLatestEpoch(bytes, segment.seed));
      for (uint64_t offset = 0; offset < bytes.size(); offset += kBlockSize) {
        if (state_->device.IsUnreadable(ranges[index].offset + offset))
          segment.unreadable_ranges.Add({offset, kBlockSize});
      }
      SW_RETURN_IF_ERROR(DecodeSegment(layout_, segment, state_->device.poison(), contents_));
      payloads.CompactPayloads(contents_.entries);
      return absl::OkStatus();
    };
    ReadRanges(ranges, decode_segment, [this] { ReadStagedPayloads(); });
  }

  // If a payload has been overwritten since, a relocation supersedes its write.
  void ReadStagedPayloads() {
    std::vector<JournalEntry*> writes;
    std::vector<ByteRange> ranges;
    for (JournalEntry& entry : contents_.entries) {
      if (entry.record.type != RecordType::kStagedWrite) continue;
      writes.push_back(&entry);
      ranges.push_back(entry.record.GetDirectRange(layout_));
    }
    auto keep_payload = [this, writes](size_t index, const Buffer& data) {
      writes[index]->payload = data;
      RecordReadErrors(data);
      ForEachMismatchedSector(data.span(), writes[index]->checksums, [&](std::span<uint8_t> sector) {
        state_->device.poison().FillSectors(sector);
        writes[index]->has_poisoned_payload = true;
      });
      return absl::OkStatus();
    };
    ReadRanges(std::move(ranges), keep_payload, [this] { VerifyDirectWrites(); });
  }

  void VerifyDirectWrites() {
    if (stored_mark_.mark.mount_id == state_->mounts.back().mount_id) {
      contents_.durable_sequence = std::max(contents_.durable_sequence, stored_mark_.durable_sequence);
      has_lost_writes_ |= state_->device.remap_table().GetRemappedCount() < stored_mark_.remapped_block_count;
    }
    may_lack_batch_ = contents_.may_lack_batch;
    has_unreadable_evidence_ |= may_lack_batch_;
    for (const JournalEntry& entry : contents_.entries) {
      has_unreadable_evidence_ |= entry.damage == PayloadDamage::kUnreadable;
      if (entry.record.type == RecordType::kRemoveLayer) RequireCheckpoint(entry.record.operand);
    }
    replay_.emplace(std::move(contents_), checkpoint_);
    const std::vector<JournalEntry> writes = replay_->ListUnconfirmedWrites();
    std::vector<ByteRange> ranges;
    for (const JournalEntry& write : writes) ranges.push_back(write.record.GetDirectRange(layout_));
    auto verify_data = [this, writes](size_t index, const Buffer& data) {
      RecordReadErrors(data);
      if (IsDirectWriteIntact(writes[index], data, *state_)) {
        CountRareBranch("store.replay_verified_direct_write");
        replay_->ConfirmWrite(writes[index].record.sequence);
        checkpoint_.add_verified_sequences(writes[index].record.sequence);
      } else {
        replay_->ReportTornWrite(writes[index].record.sequence, data);
      }
      return absl::OkStatus();
    };
    ReadRanges(std::move(ranges), verify_data, [this] { ReplayJournal(); });
  }

  void ReplayJournal() {
    const absl::StatusOr<WriteMark> last_mark = replay_->ApplyRecords(*state_);
    if (!last_mark.ok()) return Fail(last_mark.status());
    state_->mounts.back() = *last_mark;
    has_lost_writes_ |= replay_->HasLostRecords();
    // The mark of an earlier mount was checked by its successor.
    if (GetMountCount(stored_mark_.mark.mount_id) >= GetMountCount(last_mark->mount_id))
      has_lost_writes_ |= !IsMarkCovered(stored_mark_.mark, state_->mounts);
    FinishReading();
  }

  // The steps after this one overwrite whatever a read error has hidden.
  void FinishReading() {
    if (absl::Status status = ValidateReplicas(*state_); !status.ok()) return Fail(status);
    if (!accepts_unreadable_journal_ && (has_unreadable_evidence_ || (has_lost_writes_ && HasReadError())))
      return callback_(absl::AbortedError("unreadable blocks may hide acknowledged writes"));
    if (has_lost_writes_) checkpoint_.set_has_lost_writes(true);
    is_read_only_ ? FinishReadOnly() : ReplaceRemapTable();
  }

  void ReplaceRemapTable() {
    RemapTable& table = state_->device.remap_table();
    if (!table.HasUnreadableSlot()) return UpgradeSuperblock();
    state_->disk.Run([&table](Disk&, StatusCallback done) { table.ReplaceUnreadableSlots(std::move(done)); },
                     RunOnSuccess([this] { UpgradeSuperblock(); }));
  }

  // From here on an older release refuses the disk. Every other structure shows its own format.
  void UpgradeSuperblock() {
    if (state_->superblock.is_current && state_->superblock.has_equal_copy) return StoreVerifiedWrites();
    const absl::StatusOr<Buffer> bytes = EncodeSuperblock(state_->superblock);
    if (!bytes.ok()) return callback_(bytes.status());
    auto write_copy = [this, block = *bytes](size_t index, Task done) {
      state_->disk.Write(index * kSuperblockCopyOffset, {block}, Durability::kDurable,
                         TrafficClass::kMetadata, RunOnSuccess(std::move(done)));
    };
    RunConcurrently(2, 2, write_copy, [this] { StoreVerifiedWrites(); });
  }

  // Write-back may change the data of a verified write, which a mount after a crash would then reject.
  void StoreVerifiedWrites() {
    if (checkpoint_.verified_sequences().empty()) return RepairVersionTable();
    CommitCheckpoint(*state_, [this] { RepairVersionTable(); });
  }

  void RepairVersionTable() {
    state_->checksums.versions().WriteDirtyBlocks(kWriteBackConcurrency, [this] { StartNewMount(); });
  }

  // The new seed invalidates the whole journal, so a record that this mount did not find never reappears.
  void StartNewMount() {
    const std::vector<WriteMark>& mounts = state_->mounts;
    const uint64_t mount_count = mounts.empty() ? 1 : GetMountCount(mounts.back().mount_id) + 1;
    AppendMount(state_->mounts, MakeMountId(std::max(mount_count, min_mount_count_), loop_.GenerateRandom()));
    state_->journal_seed = loop_.GenerateRandom();
    FlagLostWrites();
    AllocateReservedArea(*state_);
    state_->extents.allocator().SetUntrimmedBounds(
        {checkpoint_.untrimmed_first_extent(), checkpoint_.untrimmed_extent_count()});
    state_->extents.allocator().StartCheckpoint();
    WriteCheckpoint(*state_, {.write_back_concurrency = kWriteBackConcurrency}, [this] {
      state_->extents.allocator().FinishCheckpoint();
      ChecksumTable& checksums = state_->checksums;
      auto store = std::make_unique<JournaledStore>(loop_, std::move(state_));
      checksums.StartBackgroundWork();
      callback_(std::move(store));
    });
  }

  void FinishReadOnly() {
    auto probe_writes = [this](Disk&, StatusCallback done) {
      state_->device.Probe(
          ProbeKind::kDurableWrite, [this, done = std::move(done)](absl::Status status) mutable {
            state_->read_only_error.Update(status);
            done(state_->read_only_error.ok() ? absl::InternalError("the disk accepts writes")
                                              : absl::OkStatus());
          });
    };
    state_->disk.Run(probe_writes, RunOnSuccess([this] {
                       AppendMount(
                           state_->mounts,
                           MakeReadOnlyMountId(state_->mounts.empty() ? WriteMark{} : state_->mounts.back()));
                       FlagLostWrites();
                       callback_(std::make_unique<JournaledStore>(loop_, std::move(state_)));
                     }));
  }

  void FlagLostWrites() {
    FinishLayerReplay(*state_, has_lost_writes_);
    for (auto& [replica_number, replica] : state_->replicas) replica.may_lack_last_writes |= may_lack_batch_;
    if (!has_lost_writes_) return;
    CountRareBranch("store.lost_records");
    spdlog::error(
        "disk {:016x} has a damaged journal or checkpoint: its {} replicas may lack acknowledged writes",
        state_->superblock.identity.disk_id, state_->replicas.size());
    for (auto& [replica_number, replica] : state_->replicas) replica.has_lost_writes = true;
  }

  // The disk has a write that followed the checkpoint `min_number`. Replay cannot undo it, so an older
  // checkpoint describes other data than the disk holds. Later numbers must exceed the table's versions, and
  // the slot in use must still be written last.
  void RequireCheckpoint(uint64_t min_number) {
    const uint64_t number = checkpoint_.checkpoint_number();
    if (number >= min_number) return;
    has_lost_writes_ = true;
    checkpoint_.set_checkpoint_number(number + AlignUp(min_number - number, 2));
  }

  void RecordReadErrors(const Buffer& evidence) {
    has_unreadable_evidence_ |= state_->device.poison().HasUnreadableSector(evidence.span());
  }

  bool HasReadError() const { return has_unreadable_evidence_ || state_->device.HasUnreadableBlock(); }

  // A read error may end, so it proves no corruption.
  void Fail(const absl::Status& error) {
    callback_(HasReadError() ? absl::InternalError(fmt::format("blocks are unreadable, and without them {}",
                                                               std::string(error.message())))
                             : error);
  }

  // Passes each range's index and bytes to `consume`, then runs `next_step` unless there was an error.
  void ReadRanges(std::vector<ByteRange> ranges,
                  absl::AnyInvocable<absl::Status(size_t, const Buffer&)> consume, Task next_step) {
    consume_ = std::move(consume);
    const size_t range_count = ranges.size();
    auto read_range = [this, ranges = std::move(ranges)](size_t index, Task done) {
      state_->disk.Read(ranges[index], [this, index, done = std::move(done)](Buffer bytes) mutable {
        status_.Update(consume_(index, bytes));
        done();
      });
    };
    RunConcurrently(range_count, kReadConcurrency, std::move(read_range),
                    [this, next_step = std::move(next_step)]() mutable {
                      if (!status_.ok()) return Fail(status_);
                      next_step();
                    });
  }

  EventLoop& loop_;
  std::unique_ptr<StoreState> state_;
  const StoreLayout layout_;
  const std::list<Mutation> no_mutations_;
  ReplicaReader reader_{loop_, *state_, no_mutations_};  // Write-back needs it for inherited sectors.
  const bool accepts_unreadable_journal_;
  const bool is_read_only_;
  const uint64_t min_mount_count_;
  ResultCallback<std::unique_ptr<Store>> callback_;

  absl::AnyInvocable<absl::Status(size_t, const Buffer&)> consume_;
  absl::Status status_;
  std::vector<ByteRange> slot_ranges_;
  pb::Checkpoint& checkpoint_ = state_->last_checkpoint;
  std::vector<std::optional<uint64_t>> segment_epochs_;
  StoredMark stored_mark_;
  bool has_lost_writes_ = false;
  bool may_lack_batch_ = false;
  // A read error has hidden a block that may be newer than all others. The checkpoint verifies the copies of
  // the extent table, the log and the version table, so those count only if that fails.
  bool has_unreadable_evidence_ = false;
  JournalContents contents_;
  std::optional<JournalReplay> replay_;
};

// The first read fails as a whole if the probe block is bad. The next probe takes another block.
void ReadHeaderArea(BadBlockDisk& device, ResultCallback<Buffer> callback) {
  auto repeat_on_error = [&device, callback = std::move(callback)](absl::StatusOr<Buffer> bytes) mutable {
    if (bytes.ok()) return callback(std::move(bytes));
    device.Probe(ProbeKind::kRead,
                 [&device, callback = std::move(callback)](const absl::Status& status) mutable {
                   if (!status.ok()) return callback(status);
                   device.Read({0, kHeaderAreaSize}, TrafficClass::kMetadata, std::move(callback));
                 });
  };
  device.Read({0, kHeaderAreaSize}, TrafficClass::kMetadata, std::move(repeat_on_error));
}

}  // namespace

void MountStore(EventLoop& loop, Disk& disk, MountOptions options,
                ResultCallback<std::unique_ptr<Store>> callback) {
  const auto device = std::make_shared<BadBlockDisk>(disk, /*checksum_seed=*/0);
  auto start_mount = [&loop, &disk, device, options = std::move(options),
                      callback = std::move(callback)](absl::StatusOr<Buffer> header_area) mutable {
    if (!header_area.ok()) return callback(header_area.status());
    absl::StatusOr<Superblock> superblock =
        DecodeSuperblock(*header_area, disk.GetSize(), options.accepts_foreign_header);
    if (!superblock.ok() && !IsForeignHeaderError(superblock.status()) && device->HasUnreadableBlock())
      return callback(absl::InternalError("the header is partly unreadable, and has no usable superblock"));
    if (!superblock.ok()) return callback(superblock.status());
    if (superblock->identity.server != options.server) {
      return callback(absl::FailedPreconditionError(fmt::format(
          "the disk belongs to server={}, not to server={}", superblock->identity.server, options.server)));
    }
    auto continue_mount = [&loop, &disk, options, superblock = *superblock, header_area = *header_area,
                           callback = std::move(callback)](const absl::Status& status) mutable {
      if (!status.ok()) return callback(status);
      const auto mount = std::make_shared<Mount>(loop, disk, std::move(superblock), header_area, options,
                                                 std::move(callback));
      mount->FlushDisk(mount);
    };
    if (!options.check_cluster) return continue_mount(absl::OkStatus());
    options.check_cluster(superblock->identity, std::move(continue_mount));
  };
  if (absl::Status status = ValidateDiskSize(disk.GetSize()); !status.ok()) {
    return loop.Post([start_mount = std::move(start_mount), status]() mutable { start_mount(status); });
  }
  ReadHeaderArea(*device, std::move(start_mount));
}

}  // namespace sidewinder
