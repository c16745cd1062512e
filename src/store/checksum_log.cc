#include "store/checksum_log.h"

#include "base/coverage.h"
#include "store/block_io.h"

namespace sidewinder {
namespace {

constexpr size_t kLogReadConcurrency = 32;

// A block is its checksum and then runs. A run is this header and its checksums. An empty run ends the block.
using RunHeader = uint64_t;
constexpr int kRunLengthBits = 16;  // The first sector is in the bits above.
// A flag in the run length: the run has the checksums of one block, which repeat for that length.
constexpr RunHeader kRepeatFlag = 1 << (kRunLengthBits - 1);

void DecodeRuns(const Buffer& block, ChecksumLog::RunConsumer& consume_run) {
  for (size_t offset = kChecksumSize; offset + sizeof(RunHeader) < kBlockSize;) {
    const auto header = LoadValue<RunHeader>(block.span(), offset);
    const size_t sector_count = header % kRepeatFlag;
    const size_t checksum_count = (header & kRepeatFlag) == 0 ? sector_count : kSectorsPerBlock;
    offset += sizeof(header);
    if (sector_count == 0 || offset + checksum_count * sizeof(SectorChecksum) > kBlockSize) return;
    for (size_t index = 0; index < sector_count; index += checksum_count) {
      consume_run((header >> kRunLengthBits) + index,
                  {reinterpret_cast<const SectorChecksum*>(block.data() + offset), checksum_count});
    }
    offset += checksum_count * sizeof(SectorChecksum);
  }
}

uint32_t GetBlockDigest(const Buffer& block) { return LoadValue<uint32_t>(block.span(), 0); }

// The offsets of the first copy of the blocks, followed by those of the second.
std::vector<uint64_t> ListBlockOffsets(const ReservedArea& area, uint64_t first_block, uint64_t end_block) {
  std::vector<uint64_t> offsets;
  for (const uint64_t copy : {0, 1}) {
    for (uint64_t block = first_block; block < end_block; ++block)
      offsets.push_back(area.GetLogBlockOffset(copy, block % area.log_block_count()));
  }
  return offsets;
}

}  // namespace

uint64_t ChecksumLog::GetSeed(uint64_t block) const { return ~checksum_seed_ + block; }

void ChecksumLog::LoadRuns(const ChecksumLogPosition& position, RunConsumer consume_run,
                           absl::AnyInvocable<void(bool)> callback) {
  position_ = position;
  first_needed_block_ = truncation_block_ = position.first_block;
  sealed_blocks_.resize(position.end_block - position.first_block);
  position_.digests.resize(sealed_blocks_.size());
  auto keep_valid_copy = [this, has_digests = !position.digests.empty()](size_t index, const Buffer& bytes) {
    const uint64_t block = index % sealed_blocks_.size();
    if (HasValidChecksum(bytes.span(), GetSeed(position_.first_block + block)) &&
        (!has_digests || GetBlockDigest(bytes) == position_.digests[block])) {
      sealed_blocks_[block] = bytes;
      position_.digests[block] = GetBlockDigest(bytes);
    } else {
      CountRareBranch("store.checksum_log_copy_damaged");
      is_damaged_ = true;
    }
  };
  auto decode_blocks = [this, consume_run = std::move(consume_run),
                        callback = std::move(callback)]() mutable {
    const bool is_complete = std::erase_if(sealed_blocks_, std::mem_fn(&Buffer::empty)) == 0;
    for (const Buffer& block : std::exchange(sealed_blocks_, {})) DecodeRuns(block, consume_run);
    callback(is_complete);
  };
  ReadBlocks(disk_, ListBlockOffsets(area_, position.first_block, position.end_block), kLogReadConcurrency,
             keep_valid_copy, std::move(decode_blocks));
}

void ChecksumLog::ReserveSpace(size_t size) {
  if (free_size_ >= size) return;
  open_blocks_.push_back(Buffer::AllocateZeroed(kBlockSize));
  free_size_ = kBlockSize - kChecksumSize;
}

void ChecksumLog::StoreRun(uint64_t header, std::span<const SectorChecksum> checksums) {
  const std::span<uint8_t> output = open_blocks_.back().span().last(free_size_);
  StoreValue<RunHeader>(output, 0, header);
  std::memcpy(output.data() + sizeof(RunHeader), checksums.data(), checksums.size_bytes());
  free_size_ -= GetRunSize(checksums);
}

void ChecksumLog::AppendRun(uint64_t first_sector, std::span<const SectorChecksum> checksums) {
  while (!checksums.empty()) {
    ReserveSpace(GetRunSize(checksums.first(1)));
    const auto run = checksums.first(
        std::min(checksums.size(), (free_size_ - sizeof(RunHeader)) / sizeof(SectorChecksum)));
    StoreRun(first_sector << kRunLengthBits | run.size(), run);
    first_sector += run.size();
    checksums = checksums.subspan(run.size());
  }
}

void ChecksumLog::AppendRepeatedRun(uint64_t first_sector, size_t block_count,
                                    const BlockChecksums& checksums) {
  SW_CHECK(block_count * kSectorsPerBlock < kRepeatFlag);
  ReserveSpace(GetRunSize(checksums));
  StoreRun(first_sector << kRunLengthBits | kRepeatFlag | block_count * kSectorsPerBlock, checksums);
}

uint64_t ChecksumLog::GetRunSize(std::span<const SectorChecksum> checksums) {
  return sizeof(RunHeader) + checksums.size_bytes();
}

void ChecksumLog::StartTruncation() {
  truncation_block_ = GetEndBlock();
  free_size_ = 0;
}

void ChecksumLog::FinishTruncation() {
  first_needed_block_ = std::min(truncation_block_, position_.end_block);
  open_blocks_.erase(open_blocks_.begin(), open_blocks_.begin() + (truncation_block_ - first_needed_block_));
  truncation_block_ = first_needed_block_;
  is_damaged_ = false;
}

double ChecksumLog::GetRecentFillRatio() const {
  return static_cast<double>(GetEndBlock() - truncation_block_) /
         std::max<uint64_t>(area_.log_block_count(), 1);
}

// A quarter stays free for the runs that are appended again after the next truncation.
bool ChecksumLog::CanSeal() const {
  const uint64_t capacity = area_.log_block_count();
  return !is_damaged_ && GetEndBlock() - position_.first_block <= capacity &&
         GetEndBlock() - first_needed_block_ <= capacity * 3 / 4;
}

void ChecksumLog::SealBlocks() {
  SW_CHECK(CanSeal());
  std::vector<uint32_t>& digests = position_.digests;
  digests.erase(digests.begin(), digests.begin() + (first_needed_block_ - position_.first_block));
  position_.first_block = first_needed_block_;
  sealed_blocks_ = std::exchange(open_blocks_, {});
  free_size_ = 0;
  for (const Buffer& block : sealed_blocks_) {
    StoreChecksum(block.span(), GetSeed(position_.end_block++));
    digests.push_back(GetBlockDigest(block));
  }
}

void ChecksumLog::WriteSealedBlocks(size_t max_concurrency, Task on_written) {
  const uint64_t end_block = position_.end_block;
  auto get_block = [this](size_t index) { return sealed_blocks_[index % sealed_blocks_.size()]; };
  WriteBlocks(disk_, ListBlockOffsets(area_, end_block - sealed_blocks_.size(), end_block), max_concurrency,
              get_block, std::move(on_written));
}

}  // namespace sidewinder
