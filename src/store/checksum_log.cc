#include "store/checksum_log.h"

#include "base/coverage.h"
#include "store/block_io.h"

namespace sidewinder {
namespace {

constexpr size_t kLogReadConcurrency = 32;

// A block is its checksum and then runs. A run is this header and its words. An empty run ends the block.
using RunHeader = uint64_t;
constexpr int kRunLengthBits = 16;  // The index of the first word is in the bits above.
constexpr int kRunKindShift = 62;
// A flag in the run length: the run has the words of one block, which repeat for that length.
constexpr RunHeader kRepeatFlag = 1 << (kRunLengthBits - 1);

// A run's length is a multiple of this.
size_t GetRunAlignment(LogRunKind kind) {
  if (kind == LogRunKind::kBlockEntries) return kWordsPerBlockEntry;
  return kind == LogRunKind::kBaseChecksums ? kSectorsPerBlock : 1;
}

void DecodeRuns(const Buffer& block, absl::FunctionRef<void(const LogRun&)> consume_run) {
  for (size_t offset = kChecksumSize; offset + sizeof(RunHeader) < kBlockSize;) {
    const auto header = LoadValue<RunHeader>(block.span(), offset);
    const auto kind = static_cast<LogRunKind>(header >> kRunKindShift);
    const uint64_t first_word = header % (RunHeader{1} << kRunKindShift) >> kRunLengthBits;
    const size_t length = header % kRepeatFlag;
    const size_t words_per_block = kind == LogRunKind::kBlockEntries ? kWordsPerBlockEntry : kSectorsPerBlock;
    const size_t word_count = (header & kRepeatFlag) == 0 ? length : words_per_block;
    offset += sizeof(header);
    if (length == 0 || (first_word | length) % GetRunAlignment(kind) != 0 ||
        offset + word_count * sizeof(uint32_t) > kBlockSize)
      return;
    const std::span words(reinterpret_cast<const uint32_t*>(block.data() + offset), word_count);
    for (size_t index = 0; index < length; index += word_count)
      consume_run({kind, first_word + index, words});
    offset += words.size_bytes();
  }
}

uint32_t GetBlockDigest(const Buffer& block) { return LoadValue<uint32_t>(block.span(), 0); }

}  // namespace

uint64_t ChecksumLog::GetSeed(uint64_t block) const { return ~checksum_seed_ + block; }

std::vector<uint64_t> ChecksumLog::ListBlockOffsets(uint64_t first_block, uint64_t end_block) const {
  std::vector<uint64_t> offsets;
  for (const uint64_t copy : {0, 1}) {
    for (uint64_t block = first_block; block < end_block; ++block) {
      offsets.push_back(block < position_.small_log_end_block
                            ? area_.GetSmallLogBlockOffset(copy, block % area_.small_log_block_count())
                            : area_.GetLogBlockOffset(copy, block % area_.GetLogBlockCount()));
    }
  }
  return offsets;
}

void ChecksumLog::LoadRuns(const ChecksumLogPosition& position,
                           absl::AnyInvocable<void(const LogRun&, uint64_t)> consume_run,
                           absl::AnyInvocable<void(bool)> callback) {
  position_ = position;
  first_needed_block_ = position.first_block;
  sealed_blocks_.resize(position.end_block - position.first_block);
  position_.digests.resize(sealed_blocks_.size());
  const bool has_digests = !position.digests.empty();
  auto keep_valid_copy = [this, has_digests](size_t index, const Buffer& bytes) {
    const uint64_t block = index % sealed_blocks_.size();
    if (HasValidChecksum(bytes.span(), GetSeed(position_.first_block + block)) &&
        (!has_digests || GetBlockDigest(bytes) == position_.digests[block])) {
      if (sealed_blocks_[block].empty()) sealed_blocks_[block] = bytes;
      position_.digests[block] = GetBlockDigest(bytes);
    } else {
      CountRareBranch("store.checksum_log_copy_damaged");
      has_damaged_copy_ = true;
    }
  };
  auto decode_blocks = [this, has_digests, consume_run = std::move(consume_run),
                        callback = std::move(callback)]() mutable {
    bool is_complete = true;
    for (size_t index = 0; index < sealed_blocks_.size(); ++index) {
      const Buffer block = std::move(sealed_blocks_[index]);
      if (block.empty()) {
        is_complete &= std::exchange(position_.digests[index], 0) == 0 && has_digests;
      } else {
        DecodeRuns(block, [&](const LogRun& run) { consume_run(run, position_.first_block + index); });
      }
    }
    sealed_blocks_ = {};
    callback(is_complete);
  };
  ReadBlocks(disk_, ListBlockOffsets(position.first_block, position.end_block), kLogReadConcurrency,
             keep_valid_copy, std::move(decode_blocks));
}

void ChecksumLog::ReserveSpace(size_t size) {
  if (free_size_ >= size) return;
  open_blocks_.push_back(Buffer::AllocateZeroed(kBlockSize));
  free_size_ = kBlockSize - kChecksumSize;
}

void ChecksumLog::StoreRun(const LogRun& run, uint64_t length_bits) {
  const std::span<uint8_t> output = open_blocks_.back().span().last(free_size_);
  StoreValue<RunHeader>(
      output, 0,
      static_cast<RunHeader>(run.kind) << kRunKindShift | run.first_word << kRunLengthBits | length_bits);
  std::memcpy(output.data() + sizeof(RunHeader), run.words.data(), run.words.size_bytes());
  free_size_ -= GetRunSize(run.words.size());
  appended_size_ += GetRunSize(run.words.size());
}

void ChecksumLog::AppendRun(LogRun run) {
  const size_t alignment = GetRunAlignment(run.kind);
  while (!run.words.empty()) {
    ReserveSpace(GetRunSize(alignment));
    const size_t length = std::min<size_t>(
        run.words.size(), AlignDown((free_size_ - sizeof(RunHeader)) / sizeof(uint32_t), alignment));
    StoreRun({run.kind, run.first_word, run.words.first(length)}, length);
    run.first_word += length;
    run.words = run.words.subspan(length);
  }
}

void ChecksumLog::AppendRepeatedRun(const LogRun& run, size_t block_count) {
  SW_CHECK(block_count * run.words.size() < kRepeatFlag);
  ReserveSpace(GetRunSize(run.words.size()));
  StoreRun(run, kRepeatFlag | block_count * run.words.size());
}

uint64_t ChecksumLog::GetRunSize(size_t word_count) {
  return sizeof(RunHeader) + word_count * sizeof(uint32_t);
}

void ChecksumLog::TruncateBlocks(uint64_t cursor) {
  const uint64_t block = cursor - dropped_block_count_;
  first_needed_block_ = std::min(block, position_.end_block);
  open_blocks_.erase(open_blocks_.begin(), open_blocks_.begin() + (block - first_needed_block_));
  dropped_block_count_ += block - first_needed_block_;
  if (open_blocks_.empty()) free_size_ = 0;
}

double ChecksumLog::GetFillRatio() const {
  return static_cast<double>(GetEndBlock() - first_needed_block_) /
         std::max<uint64_t>(area_.GetLogBlockCount(), 1);
}

double ChecksumLog::GetUnsealedFillRatio() const {
  const uint64_t free_count = area_.GetLogBlockCount() - (position_.end_block - position_.first_block);
  return static_cast<double>(open_blocks_.size()) / std::max<uint64_t>(free_count, 1);
}

uint64_t ChecksumLog::GetFreeSize() const {
  const uint64_t capacity = area_.GetLogBlockCount();
  return std::min(capacity - (position_.end_block - position_.first_block), capacity * 3 / 4) * kBlockSize;
}

// A quarter stays free for the runs that are appended again after the next truncation.
bool ChecksumLog::CanSeal() const {
  const uint64_t capacity = area_.GetLogBlockCount();
  return GetEndBlock() - position_.first_block <= capacity &&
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
  WriteBlocks(disk_, ListBlockOffsets(end_block - sealed_blocks_.size(), end_block), max_concurrency,
              get_block, std::move(on_written));
}

}  // namespace sidewinder
