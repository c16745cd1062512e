#include "host/export_device.h"

#include <algorithm>

#include "protocol/export_volume.h"

namespace sidewinder {

void ExportDevice::GetAllocatedRanges(ByteRange range, ResultCallback<std::vector<ByteRange>> callback) {
  if (range.offset >= allocation_window_.offset && range.end() <= allocation_window_.end())
    return loop_.Post(scope_.Bind(std::bind_front(std::move(callback), ListCachedAllocation(range))));
  // The NBD session sizes its queries by the density of the data, so this bounds the number of ranges too.
  constexpr uint64_t kWindowLengthFactor = 32;
  const uint64_t length = std::max(range.length, std::min(kWindowLengthFactor * range.length, kGiB));
  const ByteRange window = ByteRange{range.offset, length}.Intersect({0, GetSize()});
  volume_.GetAllocatedRanges(window, [=, this, callback = std::move(callback)](
                                         absl::StatusOr<std::vector<ByteRange>> ranges) mutable {
    if (!ranges.ok()) return callback(ranges.status());
    allocation_window_ = window;
    cached_allocation_ = *std::move(ranges);
    callback(ListCachedAllocation(range));
  });
}

std::vector<ByteRange> ExportDevice::ListCachedAllocation(ByteRange range) const {
  std::vector<ByteRange> ranges;
  for (auto entry = std::ranges::upper_bound(cached_allocation_, range.offset, {}, &ByteRange::end);
       entry != cached_allocation_.end() && entry->Overlaps(range); ++entry)
    ranges.push_back(entry->Intersect(range));
  return ranges;
}

void ExportDevice::ClearCaches() {
  cached_pages_.clear();
  allocation_window_ = {};
  cached_allocation_ = std::vector<ByteRange>();
}

void ExportDevice::GetChangedRanges(ByteRange range, ResultCallback<std::vector<ByteRange>> callback) {
  std::vector<ByteRange> changed_ranges;
  for (uint64_t offset = range.offset; offset < range.end();) {
    const uint64_t page_offset = AlignDown(offset, kChangePageLength);
    const auto page = cached_pages_.find(page_offset);
    if (page == cached_pages_.end()) {
      return LoadPage(page_offset,
                      [=, this, callback = std::move(callback)](const absl::Status& status) mutable {
                        status.ok() ? GetChangedRanges(range, std::move(callback)) : callback(status);
                      });
    }
    const ByteRange part{offset, std::min(range.end(), page_offset + kChangePageLength) - offset};
    std::ranges::copy(DecodeChangeBits(part, page_offset, page->second), std::back_inserter(changed_ranges));
    offset = part.end();
  }
  loop_.Post(scope_.Bind(std::bind_front(std::move(callback), std::move(changed_ranges))));
}

void ExportDevice::LoadPage(uint64_t offset, StatusCallback callback) {
  constexpr size_t kMaxCachedPageCount = 64;  // 16 MiB, for 512 GiB of the snapshot.
  auto store_page = [=, this,
                     callback = std::move(callback)](const absl::StatusOr<BufferList>& parts) mutable {
    if (!parts.ok()) return callback(parts.status());
    if (cached_pages_.size() == kMaxCachedPageCount) cached_pages_.clear();
    std::vector<uint8_t>& bits = cached_pages_[offset] = {};
    for (const Buffer& part : *parts) bits.insert(bits.end(), part.data(), part.data() + part.size());
    callback(absl::OkStatus());
  };
  volume_.Read(LocateChangeBits(source_, GetChangePage(source_, offset)), std::move(store_page));
}

void ExportDevice::RefuseWrite(StatusCallback callback) {
  loop_.Post(scope_.Bind(
      std::bind_front(std::move(callback), absl::PermissionDeniedError("a snapshot's export is read-only"))));
}

}  // namespace sidewinder
