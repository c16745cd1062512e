#include "store/page_version_table.h"

#include <numeric>

#include "store/block_io.h"
#include "store/version_sums.h"

namespace sidewinder {
namespace {

constexpr size_t kVersionReadConcurrency = 32;
// The passes that may follow one checkpoint. Each mount skips as many versions.
constexpr PageVersion kReservedVersionCount = 1024;

struct VersionSector {
  uint64_t checksum = 0;
  std::array<PageVersion, kVersionsPerSector> versions{};
};
static_assert(sizeof(VersionSector) == kSectorSize);

}  // namespace

std::vector<uint64_t> PageVersionTable::ListBlockOffsets(const std::vector<uint32_t>& blocks) const {
  std::vector<uint64_t> offsets;
  for (const uint64_t copy : {0, 1}) {
    for (const uint32_t block : blocks) offsets.push_back(area_.GetVersionBlockOffset(copy, block));
  }
  return offsets;
}

uint64_t PageVersionTable::GetSectorSeed(uint32_t block, size_t sector) const {
  return checksum_seed_ + area_.GetVersionBlockOffset(0, block) + sector * kSectorSize;
}

void PageVersionTable::LoadTable(const VersionTableSummary& summary,
                                 absl::AnyInvocable<void(bool)> callback) {
  last_version_ = version_limit_ = summary.version_limit;
  block_versions_.resize(summary.block_count);
  const std::vector<PageVersion>& excess_versions = summary.excess_versions;
  versions_.resize((excess_versions.empty() ? summary.block_count : area_.GetVersionBlockCount()) *
                   kVersionsPerBlock);
  versions_.insert(versions_.end(), excess_versions.begin(), excess_versions.end());
  std::vector<uint32_t> blocks(summary.block_count);
  std::iota(blocks.begin(), blocks.end(), 0);
  auto load_block = [this, copy_counts = std::vector<uint8_t>(blocks.size())](size_t index,
                                                                              const Buffer& bytes) mutable {
    const uint32_t block = index % copy_counts.size();
    LoadBlock(block, bytes, /*is_first_copy=*/++copy_counts[block] == 1);
  };
  ReadBlocks(disk_, ListBlockOffsets(blocks), kVersionReadConcurrency, std::move(load_block),
             [this, min_sums = summary.version_sums, callback = std::move(callback)]() mutable {
               stored_block_versions_ = block_versions_;
               callback(!HasOutdatedBlock(block_versions_, min_sums));
             });
}

// A damaged sector counts as zeroes.
void PageVersionTable::LoadBlock(uint32_t block, const Buffer& bytes, bool is_first_copy) {
  auto version = versions_.begin() + block * kVersionsPerBlock;
  bool has_difference = false;
  for (size_t index = 0; index < kBlockSize / kSectorSize; ++index) {
    const std::span<const uint8_t> sector_bytes = bytes.span().subspan(index * kSectorSize, kSectorSize);
    const VersionSector sector = HasValidChecksum(sector_bytes, GetSectorSeed(block, index))
                                     ? LoadValue<VersionSector>(sector_bytes, 0)
                                     : VersionSector{};
    for (const PageVersion stored_version : sector.versions) {
      has_difference |= stored_version != *version;
      *version = std::max(*version, stored_version);
      ++version;
    }
  }
  block_versions_[block] = std::accumulate(version - kVersionsPerBlock, version, uint64_t{0});
  if (has_difference && !is_first_copy) dirty_blocks_.insert(block);
}

Buffer PageVersionTable::EncodeBlock(uint32_t block) const {
  Buffer bytes = Buffer::Allocate(kBlockSize);
  for (size_t index = 0; index < kBlockSize / kSectorSize; ++index) {
    VersionSector sector;
    std::copy_n(versions_.begin() + block * kVersionsPerBlock + index * kVersionsPerSector,
                kVersionsPerSector, sector.versions.begin());
    const std::span<uint8_t> sector_bytes = bytes.span().subspan(index * kSectorSize, kSectorSize);
    StoreValue(sector_bytes, 0, sector);
    StoreChecksum(sector_bytes, GetSectorSeed(block, index));
  }
  return bytes;
}

void PageVersionTable::SetVersion(uint64_t page_index, PageVersion version) {
  const uint32_t block = page_index / kVersionsPerBlock;
  if (page_index >= versions_.size()) versions_.resize((block + 1) * kVersionsPerBlock);
  const PageVersion old_version = versions_[page_index];
  if (version <= old_version) return;
  versions_[page_index] = version;
  if (block >= area_.GetVersionBlockCount()) return;
  if (block >= block_versions_.size()) block_versions_.resize(block + 1);
  block_versions_[block] += version - old_version;
  dirty_blocks_.insert(block);
}

void PageVersionTable::WriteDirtyBlocks(size_t max_concurrency, Task on_written) {
  const std::vector<uint32_t> blocks(dirty_blocks_.begin(), dirty_blocks_.end());
  dirty_blocks_.clear();
  auto get_block = [this, blocks](size_t index) { return EncodeBlock(blocks[index % blocks.size()]); };
  auto finish = [this, on_written = std::move(on_written)]() mutable {
    stored_block_versions_ = block_versions_;
    on_written();
  };
  WriteBlocks(disk_, ListBlockOffsets(blocks), max_concurrency, get_block, std::move(finish),
              Durability::kDurable);
}

PageVersion PageVersionTable::AllocateVersion() {
  if (last_version_ < version_limit_) ++last_version_;
  return last_version_;
}

std::vector<PageVersion> PageVersionTable::ListExcessVersions() const {
  const size_t stored_count = std::min(versions_.size(), area_.GetVersionBlockCount() * kVersionsPerBlock);
  return {versions_.begin() + stored_count, versions_.end()};
}

VersionTableSummary PageVersionTable::GetSummary() const {
  return {static_cast<uint32_t>(stored_block_versions_.size()), ComputeVersionSums(stored_block_versions_),
          last_version_ + std::min(kReservedVersionCount, UINT32_MAX - last_version_)};
}

}  // namespace sidewinder
