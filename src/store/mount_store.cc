#include "base/coverage.h"
#include "fmt/core.h"
#include "store/checksum.h"
#include "store/journal_replay.h"
#include "store/journaled_store.h"
#include "store/run_concurrently.h"

namespace sidewinder {
namespace {

constexpr size_t kMaxMountHistorySize = 64;
constexpr uint32_t kTablePagesPerRead = 1024;
constexpr size_t kReadConcurrency = 8;
constexpr size_t kWriteBackConcurrency = 128;

absl::Status ValidateReplicas(const StoreState& state) {
  absl::btree_set<ReplicaId> replica_ids;
  for (const auto& [replica_number, replica] : state.replicas) replica_ids.insert(replica.replica_id);
  if (replica_ids.size() == state.replicas.size() && replica_ids.size() <= state.layout.max_replica_count) {
    return absl::OkStatus();
  }
  return absl::DataLossError(fmt::format("invalid replicas: replica_count={} distinct_id_count={}",
                                         state.replicas.size(), replica_ids.size()));
}

// One mount of a disk with a valid superblock. The methods are its steps, in order. It writes nothing until
// it has read and checked everything, and lives for as long as it has a disk operation in flight.
class Mount {
 public:
  Mount(EventLoop& loop, Disk& disk, Superblock superblock, ResultCallback<std::unique_ptr<Store>> callback)
      : loop_(loop),
        disk_(disk),
        state_(std::make_unique<StoreState>(loop, disk, std::move(superblock))),
        layout_(state_->layout),
        callback_(std::move(callback)) {}

  // A killed process may have left writes in the disk's cache. What the mount reads must not change later.
  void FlushDisk(std::weak_ptr<void> self) {
    state_->disk.AbortOnError(std::move(self), [this](absl::Status status) { callback_(std::move(status)); });
    state_->disk.Flush([this](FlushResult) { ReadCheckpoints(); });
  }

 private:
  void ReadCheckpoints() {
    const uint64_t first_offset = layout_.GetCheckpointOffset(0);
    const uint64_t second_offset = layout_.GetCheckpointOffset(1);
    slot_ranges_ = {{first_offset, kBlockSize}, {second_offset, kBlockSize}};
    auto extend_range = [this](size_t slot, const Buffer& first_block) {
      slot_ranges_[slot].length = GetCheckpointReadSize(layout_, first_block);
      return absl::OkStatus();
    };
    ReadRanges(slot_ranges_, extend_range, [this] { ChooseCheckpoint(); });
  }

  void ChooseCheckpoint() {
    auto keep_latest = [this](size_t slot, const Buffer& bytes) {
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
      return callback_(absl::DataLossError("both checkpoints are corrupt"));
    if (absl::Status status = LoadCheckpoint(checkpoint_, *state_); !status.ok()) return callback_(status);
    std::vector<ByteRange> ranges;
    ForEachPart({0, checkpoint_.table_page_count() * kBlockSize}, kTablePagesPerRead * kBlockSize,
                [&](ByteRange part) {
                  ranges.push_back({layout_.GetTablePageOffset(0) + part.offset, part.length});
                });
    auto load_pages = [this](size_t index, const Buffer& bytes) {
      return state_->extents.table().LoadPages(index * kTablePagesPerRead, bytes);
    };
    ReadRanges(std::move(ranges), load_pages, [this] { IndexTable(); });
  }

  void IndexTable() {
    std::vector<ReplicaNumber> replica_numbers;
    for (const auto& [replica_number, replica] : state_->replicas) replica_numbers.push_back(replica_number);
    if (absl::Status status = state_->extents.IndexTable(replica_numbers); !status.ok())
      return callback_(status);
    if (state_->mounts.empty()) return StoreVerifiedWrites();  // A new store has no journal.
    ReadMarkers();
  }

  void ReadMarkers() {
    const ByteRange range{layout_.GetMarkerOffset(0), layout_.segment_count * kBlockSize};
    state_->disk.Read(range, [this](Buffer markers) { ReadSegments(markers); });
  }

  void ReadSegments(const Buffer& markers) {
    std::vector<ByteRange> ranges;
    std::vector<uint64_t> epochs;
    for (uint32_t segment = 0; segment < layout_.segment_count; ++segment) {
      const std::optional<uint64_t> epoch =
          DecodeMarker(markers.Slice(segment * kBlockSize, kBlockSize),
                       state_->journal_seed + layout_.GetMarkerOffset(segment));
      if (!epoch || *epoch < checkpoint_.journal_epoch()) continue;
      ranges.push_back({layout_.GetSegmentOffset(segment), layout_.segment_size});
      epochs.push_back(*epoch);
    }
    auto decode_segment = [this, ranges, epochs](size_t index, const Buffer& bytes) {
      return DecodeSegment(layout_, bytes, epochs[index], state_->journal_seed + ranges[index].offset,
                           contents_);
    };
    ReadRanges(ranges, decode_segment, [this] { VerifyDirectWrites(); });
  }

  void VerifyDirectWrites() {
    replay_.emplace(std::move(contents_), checkpoint_);
    const std::vector<JournalRecord> records = replay_->ListUnconfirmedWrites();
    std::vector<ByteRange> ranges;
    for (const JournalRecord& record : records) ranges.push_back(record.GetDiskRange(layout_));
    auto verify_data = [this, records](size_t index, const Buffer& data) {
      if (ComputeChecksum(data.span(), state_->journal_seed) == records[index].operand) {
        CountRareBranch("store.replay_verified_direct_write");
        replay_->ConfirmWrite(records[index].sequence);
        checkpoint_.add_verified_sequences(records[index].sequence);
      }
      return absl::OkStatus();
    };
    ReadRanges(std::move(ranges), verify_data, [this] { ReplayJournal(); });
  }

  void ReplayJournal() {
    const absl::StatusOr<WriteMark> last_mark = replay_->ApplyRecords(*state_);
    if (!last_mark.ok()) return callback_(last_mark.status());
    state_->mounts.back() = *last_mark;
    StoreVerifiedWrites();
  }

  // Write-back may change the data of a verified write, which a mount after a crash would then reject.
  void StoreVerifiedWrites() {
    if (absl::Status status = ValidateReplicas(*state_); !status.ok()) return callback_(status);
    if (checkpoint_.verified_sequences().empty()) return StartNewMount();
    CommitCheckpoint(*state_, checkpoint_, [this] { StartNewMount(); });
  }

  // The new seed invalidates the whole journal, so a record that this mount did not find never reappears.
  void StartNewMount() {
    std::vector<WriteMark>& mounts = state_->mounts;
    const uint64_t mount_count = mounts.empty() ? 1 : GetMountCount(mounts.back().mount_id) + 1;
    mounts.push_back({MakeMountId(mount_count, loop_.GenerateRandom()), 0});
    if (mounts.size() > kMaxMountHistorySize)
      mounts.erase(mounts.begin(), mounts.end() - kMaxMountHistorySize);
    state_->journal_seed = loop_.GenerateRandom();
    state_->extents.allocator().StartCheckpoint();
    WriteCheckpoint(*state_, {.write_back_concurrency = kWriteBackConcurrency}, [this] {
      state_->extents.allocator().FinishCheckpoint();
      callback_(std::make_unique<JournaledStore>(loop_, disk_, std::move(state_)));
    });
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
                      if (!status_.ok()) return callback_(status_);
                      next_step();
                    });
  }

  EventLoop& loop_;
  Disk& disk_;
  std::unique_ptr<StoreState> state_;
  const StoreLayout layout_;
  ResultCallback<std::unique_ptr<Store>> callback_;

  absl::AnyInvocable<absl::Status(size_t, const Buffer&)> consume_;
  absl::Status status_;
  std::vector<ByteRange> slot_ranges_;
  pb::Checkpoint checkpoint_;
  JournalContents contents_;
  std::optional<JournalReplay> replay_;
};

}  // namespace

void MountStore(EventLoop& loop, Disk& disk, std::string server,
                ResultCallback<std::unique_ptr<Store>> callback) {
  auto start_mount = [&loop, &disk, server = std::move(server),
                      callback = std::move(callback)](absl::StatusOr<Buffer> header_area) mutable {
    if (!header_area.ok()) return callback(header_area.status());
    absl::StatusOr<Superblock> superblock = DecodeSuperblock(*header_area, disk.GetSize());
    if (!superblock.ok()) return callback(superblock.status());
    if (superblock->identity.server != server) {
      return callback(absl::FailedPreconditionError(fmt::format(
          "the disk belongs to server={}, not to server={}", superblock->identity.server, server)));
    }
    const auto mount = std::make_shared<Mount>(loop, disk, *std::move(superblock), std::move(callback));
    mount->FlushDisk(mount);
  };
  if (absl::Status status = ValidateDiskSize(disk.GetSize()); !status.ok()) {
    return loop.Post([start_mount = std::move(start_mount), status]() mutable { start_mount(status); });
  }
  disk.Read({0, kHeaderAreaSize}, TrafficClass::kMetadata, std::move(start_mount));
}

}  // namespace sidewinder
