#include "frontend/vhost_user/guest_memory.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>

#include "base/check.h"
#include "base/status_macros.h"

namespace sidewinder::vhost_user {

void GuestBuffer::Append(Segment segment) {
  size_ += segment.bytes.size();
  segments_.push_back(segment);
}

GuestBuffer::Segment GuestBuffer::TakeFront(size_t max_size) {
  SW_CHECK(size_ > 0);
  Segment& front = segments_[front_index_];
  const size_t size = std::min(max_size, front.bytes.size());
  const Segment taken{front.guest_address, front.bytes.first(size)};
  front = {front.guest_address + size, front.bytes.subspan(size)};
  if (front.bytes.empty()) ++front_index_;
  size_ -= size;
  return taken;
}

GuestBuffer::Segment GuestBuffer::TakeLastByte() {
  SW_CHECK(size_ > 0);
  Segment& back = segments_.back();
  const Segment taken{back.guest_address + back.bytes.size() - 1, back.bytes.last(1)};
  back.bytes = back.bytes.first(back.bytes.size() - 1);
  if (back.bytes.empty()) segments_.pop_back();
  --size_;
  return taken;
}

void GuestBuffer::CopyTo(std::span<uint8_t> output) {
  for (auto position = output.begin(); position != output.end();)
    position = std::ranges::copy(TakeFront(output.end() - position).bytes, position).out;
}

absl::Status GuestMemory::CheckRegionCount(uint64_t region_count) {
  if (region_count <= kMaxRegionCount) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format("region_count={} is the maximum", kMaxRegionCount));
}

absl::Status GuestMemory::AddRegion(const MemoryRegion& region, const FileDescriptor& file) {
  SW_RETURN_IF_ERROR(CheckRegionCount(regions_.size() + 1));
  SW_ASSIGN_OR_RETURN(SharedMapping mapping,
                      MapFileRegion(file, {.size = region.size, .offset = region.file_offset}));
  regions_.emplace_back(region, std::move(mapping));
  return absl::OkStatus();
}

absl::Status GuestMemory::RemoveRegion(const MemoryRegion& region) {
  const size_t removed_count =
      std::erase_if(regions_, [&](const auto& entry) { return entry.first.HasSameRange(region); });
  if (removed_count > 0) return absl::OkStatus();
  return absl::NotFoundError(
      fmt::format("no region has guest_address={:#x} and size={}", region.guest_address, region.size));
}

absl::Status GuestMemory::AppendRange(ByteRange range, GuestBuffer& buffer) const {
  while (range.length > 0) {
    const auto entry = std::ranges::find_if(regions_, [&](const auto& region) {
      return range.offset - region.first.guest_address < region.first.size;
    });
    if (entry == regions_.end())
      return absl::InvalidArgumentError(
          fmt::format("guest_address={:#x} is outside guest memory", range.offset));
    const std::span<uint8_t> bytes = entry->second.bytes.subspan(range.offset - entry->first.guest_address);
    const uint64_t length = std::min(range.length, bytes.size());
    buffer.Append({range.offset, bytes.first(length)});
    range = {range.offset + length, range.length - length};
  }
  return absl::OkStatus();
}

absl::StatusOr<void*> GuestMemory::TranslateFrontendRange(ByteRange range, size_t alignment) const {
  for (const auto& [region, mapping] : regions_) {
    const uint64_t offset = range.offset - region.frontend_address;
    if (ByteRange{offset, range.length}.FitsIn(region.size) && offset % alignment == 0)
      return &mapping.bytes[offset];
  }
  return absl::InvalidArgumentError(fmt::format(
      "ring address={:#x} length={} is unaligned or outside guest memory", range.offset, range.length));
}

uint64_t GuestMemory::GetGuestAddress(const void* pointer) const {
  const auto get_offset = [pointer](const auto& region) {
    return reinterpret_cast<uintptr_t>(pointer) - reinterpret_cast<uintptr_t>(region.second.bytes.data());
  };
  const auto entry = std::ranges::find_if(
      regions_, [&](const auto& region) { return get_offset(region) < region.first.size; });
  SW_CHECK(entry != regions_.end());
  return entry->first.guest_address + get_offset(*entry);
}

bool GuestMemory::HasFaulted() const {
  return std::ranges::any_of(regions_, [](const auto& region) { return region.second.owner->HasFaulted(); });
}

bool DirtyLog::IsPageUnread(uint64_t guest_address) const {
  const uint64_t page = guest_address / kPageSize;
  return page / 8 >= bitmap_.bytes.size() ||
         (std::atomic_ref(bitmap_.bytes[page / 8]).load() >> (page % 8) & 1) != 0;
}

void DirtyLog::AddRange(ByteRange guest_range) const {
  if (!is_enabled_) return;
  observer_();
  const uint64_t end_page = std::min((guest_range.end() - 1) / kPageSize + 1, bitmap_.bytes.size() * 8);
  for (uint64_t page = guest_range.offset / kPageSize; page < end_page; ++page)
    std::atomic_ref(bitmap_.bytes[page / 8]).fetch_or(1 << (page % 8));
}

}  // namespace sidewinder::vhost_user
