#include "store/checksum_log.h"

#include "base/coverage.h"
#include "store/block_io.h"

namespace sidewinder {
namespace {

constexpr size_t kLogReadConcurrency = 32;

// A block is its checksum and then runs. A run is this header and its checksums. An empty run ends the block.
using RunHeader = uint64_t;
constexpr int kRunLengthBits = 16;  // The first sector is in the bits above.

void DecodeRuns(const Buffer& block, ChecksumLog::RunConsumer& consume_run) {
  for (size_t offset = kChecksumSize; offset + sizeof(RunHeader) < kBlockSize;) {
    const auto header = LoadValue<RunHeader>(block.span(), offset);
    const size_t count = header % (1 << kRunLengthBits);
    offset += sizeof(header);
    if (count == 0 || offset + count * sizeof(SectorChecksum) > kBlockSize) return;
    consume_run(header >> kRunLengthBits,
                {reinterpret_cast<const SectorChecksum*>(block.data() + offset), count});
    offset += count * sizeof(SectorChecksum);
  }
}

// The offsets of the first copy of the blocks, followed by those of the second.
std::vector<uint64_t> ListBlockOffsets(const ReservedArea& area, uint64_t first_block, uint64_t end_block) {
  std::vector<uint64_t> offsets;
  for (const uint64_t copy : {0, 1}) {
    for (uint64_t block = first_block; block < end_block; ++block)
      offsets.push_back(area.GetLogBlockOffset(copy, block));
  }
  return offsets;
}

}  // namespace

uint64_t ChecksumLog::GetSeed(uint64_t block) const {
  return ~checksum_seed_ + position_.generation * area_.log_block_count() + block;
}

void ChecksumLog::LoadRuns(ChecksumLogPosition position, RunConsumer consume_run,
                           absl::AnyInvocable<void(bool)> callback) {
  position_ = position;
  sealed_blocks_.resize(position.block_count);
  auto keep_valid_copy = [this](size_t index, const Buffer& bytes) {
    const uint64_t block = index % sealed_blocks_.size();
    if (HasValidChecksum(bytes.span(), GetSeed(block))) {
      sealed_blocks_[block] = bytes;
    } else {
      CountRareBranch("store.checksum_log_copy_damaged");
      needs_reset_ = true;
    }
  };
  auto decode_blocks = [this, consume_run = std::move(consume_run),
                        callback = std::move(callback)]() mutable {
    const bool is_complete = std::erase_if(sealed_blocks_, std::mem_fn(&Buffer::empty)) == 0;
    for (const Buffer& block : std::exchange(sealed_blocks_, {})) DecodeRuns(block, consume_run);
    callback(is_complete);
  };
  ReadBlocks(disk_, ListBlockOffsets(area_, 0, position.block_count), kLogReadConcurrency, keep_valid_copy,
             std::move(decode_blocks));
}

void ChecksumLog::AppendRun(uint64_t first_sector, std::span<const SectorChecksum> checksums) {
  while (!checksums.empty() && !needs_reset_) {
    if (free_size_ <= sizeof(RunHeader)) {
      open_blocks_.push_back(Buffer::AllocateZeroed(kBlockSize));
      free_size_ = kBlockSize - kChecksumSize;
      needs_reset_ = position_.block_count + open_blocks_.size() > area_.log_block_count();
    }
    const auto run = checksums.first(
        std::min(checksums.size(), (free_size_ - sizeof(RunHeader)) / sizeof(SectorChecksum)));
    const std::span<uint8_t> output = open_blocks_.back().span().last(free_size_);
    StoreValue<RunHeader>(output, 0, first_sector << kRunLengthBits | run.size());
    std::memcpy(output.data() + sizeof(RunHeader), run.data(), run.size_bytes());
    free_size_ -= sizeof(RunHeader) + run.size_bytes();
    first_sector += run.size();
    checksums = checksums.subspan(run.size());
  }
}

void ChecksumLog::ResetLog() {
  position_ = {position_.generation + 1, 0};
  open_blocks_.clear();
  free_size_ = 0;
  needs_reset_ = false;
}

void ChecksumLog::SealBlocks() {
  SW_CHECK(!needs_reset_);
  sealed_blocks_ = std::exchange(open_blocks_, {});
  free_size_ = 0;
  for (const Buffer& block : sealed_blocks_) StoreChecksum(block.span(), GetSeed(position_.block_count++));
}

void ChecksumLog::WriteSealedBlocks(size_t max_concurrency, Task on_written) {
  const uint64_t end_block = position_.block_count;
  auto get_block = [this](size_t index) { return sealed_blocks_[index % sealed_blocks_.size()]; };
  WriteBlocks(disk_, ListBlockOffsets(area_, end_block - sealed_blocks_.size(), end_block), max_concurrency,
              get_block, std::move(on_written));
}

}  // namespace sidewinder
