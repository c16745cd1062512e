#include "protocol/export_volume.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <cstring>

namespace sidewinder {
namespace {

constexpr uint64_t kChangeBlockLength =
    kBlockSize * 8 * kChangeUnitSize;  // Of the snapshot, per bitmap block.
static_assert(kChangePageLength % kChangeBlockLength == 0);

uint64_t HashExportName(std::string_view text) { return XXH64(text.data(), text.size(), 0); }

uint64_t GetChangeBitsLength(ByteRange range) {
  return (AlignUp(range.end(), kChangeBlockLength) - AlignDown(range.offset, kChangeBlockLength)) /
         kChangeBlockLength * kBlockSize;
}

}  // namespace

bool HasExportVolumeHashes(std::string_view name) {
  constexpr size_t kHashDigitCount = 16;
  if (!IsExportVolumeName(name)) return false;
  name.remove_prefix(std::strlen(kExportVolumePrefix));
  return name.size() == 2 * kHashDigitCount + 1 && name[kHashDigitCount] == '.' &&
         name.find_first_not_of("0123456789abcdef.") == std::string_view::npos;
}

std::string MakeExportVolumePrefix(std::string_view volume) {
  return fmt::format("{}{:016x}.", kExportVolumePrefix, HashExportName(volume));
}

std::string MakeExportVolumeName(std::string_view volume, std::string_view snapshot, std::string_view host) {
  return fmt::format("{}{:016x}", MakeExportVolumePrefix(volume),
                     HashExportName(fmt::format("{} {}", snapshot, host)));
}

uint64_t GetExportVolumeSize(const pb::ExportSource& source) {
  return source.base().empty() ? source.size_bytes()
                               : LocateChangeBits(source, {0, source.size_bytes()}).end();
}

ByteRange LocateChangeBits(const pb::ExportSource& source, ByteRange range) {
  return {AlignUp(source.size_bytes(), kMiB) + range.offset / kChangeBlockLength * kBlockSize,
          GetChangeBitsLength(range)};
}

ByteRange GetChangePage(const pb::ExportSource& source, uint64_t offset) {
  return {offset, std::min(kChangePageLength, source.size_bytes() - offset)};
}

Buffer EncodeChangeBits(ByteRange page, const std::vector<ByteRange>& changed_ranges) {
  Buffer bits = Buffer::Allocate(GetChangeBitsLength(page));
  std::fill_n(bits.data(), bits.size(), 0xff);
  for (const ByteRange range : changed_ranges) {
    for (uint64_t offset = AlignDown(std::max(range.offset, page.offset), kChangeUnitSize);
         offset < std::min(range.end(), page.end()); offset += kChangeUnitSize) {
      const uint64_t index = (offset - page.offset) / kChangeUnitSize;
      bits.data()[index / 8] &= ~(1U << index % 8);
    }
  }
  return bits;
}

std::vector<ByteRange> DecodeChangeBits(ByteRange range, uint64_t first_offset,
                                        std::span<const uint8_t> bits) {
  std::vector<ByteRange> changed_ranges;
  for (uint64_t offset = range.offset; offset < range.end();) {
    const uint64_t index = (offset - first_offset) / kChangeUnitSize;
    uint64_t word = 0;  // The bitmap has whole blocks, so it has the whole word.
    std::memcpy(&word, &bits[index / 64 * sizeof(word)], sizeof(word));
    const uint64_t end_index = word == UINT64_MAX ? AlignUp(index + 1, 64) : index + 1;
    const uint64_t end_offset = std::min(first_offset + end_index * kChangeUnitSize, range.end());
    if ((bits[index / 8] >> index % 8 & 1) == 0) {
      if (changed_ranges.empty() || changed_ranges.back().end() != offset)
        changed_ranges.push_back({offset, 0});
      changed_ranges.back().length += end_offset - offset;
    }
    offset = end_offset;
  }
  return changed_ranges;
}

}  // namespace sidewinder
