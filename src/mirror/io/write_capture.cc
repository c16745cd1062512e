#include "mirror/io/write_capture.h"

#include <algorithm>
#include <cstring>

namespace sidewinder {

void WriteCapture::AddWrite(ByteRange range, const Buffer& data) {
  if (!range.Overlaps(range_)) return;
  if (written_sectors_.empty()) {
    written_sectors_.resize(range_.length / kSectorSize);
    discarded_sectors_.resize(written_sectors_.size());
    written_data_ = Buffer::Allocate(range_.length);
  }
  const ByteRange overlap = range.Intersect(range_);
  const uint64_t position = overlap.offset - range_.offset;
  std::fill_n(written_sectors_.begin() + position / kSectorSize, overlap.length / kSectorSize, true);
  std::fill_n(discarded_sectors_.begin() + position / kSectorSize, overlap.length / kSectorSize,
              data.empty());
  if (data.empty()) {
    std::fill_n(written_data_.data() + position, overlap.length, uint8_t{0});
  } else {
    std::copy_n(data.data() + (overlap.offset - range.offset), overlap.length,
                written_data_.data() + position);
  }
}

bool WriteCapture::HasWriteIn(ByteRange range) const {
  if (written_sectors_.empty()) return false;
  const auto first = written_sectors_.begin() + (range.offset - range_.offset) / kSectorSize;
  return std::count(first, first + range.length / kSectorSize, true) > 0;
}

Buffer WriteCapture::GetLatestContent(Buffer data) const {
  if (!written_sectors_.empty()) data = Buffer::CopyFrom(data.span());
  for (size_t index = 0; index < written_sectors_.size(); ++index) {
    const size_t position = index * kSectorSize;
    if (written_sectors_[index])
      std::copy_n(written_data_.data() + position, kSectorSize, data.data() + position);
  }
  return data;
}

Buffer WriteCapture::SliceContent(const Buffer& content, ByteRange run,
                                  const RangeSet& allocated_ranges) const {
  Buffer data = content.Slice(run.offset - range_.offset, run.length);
  for (ByteRange sector{run.offset, kSectorSize}; sector.offset < run.end(); sector.offset += kSectorSize) {
    if (HasWriteIn(sector) ? !discarded_sectors_[(sector.offset - range_.offset) / kSectorSize]
                           : allocated_ranges.Overlaps(sector))
      return data;
  }
  return ElideZeroes(std::move(data));
}

Buffer ElideZeroes(Buffer data) {
  const bool is_zero = data.data()[0] == 0 && std::memcmp(data.data(), data.data() + 1, data.size() - 1) == 0;
  return is_zero ? Buffer() : std::move(data);
}

}  // namespace sidewinder
