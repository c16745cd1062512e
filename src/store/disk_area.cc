#include "store/disk_area.h"

#include <algorithm>

#include "store/reserved_area.h"

namespace sidewinder {
namespace {

DiskArea FindHeaderArea(uint64_t offset) {
  if (offset >= kProbeOffset && offset < kProbeOffset + kProbeAreaSize) return DiskArea::kProbeArea;
  return offset == kStoredMarkOffset ? DiskArea::kStoredMark : DiskArea::kHeader;
}

// The offsets of the reserved area's blocks rise with their indexes.
DiskArea FindExtentArea(const StoreLayout& layout, const ReservedArea& area, uint64_t offset) {
  if (!area.IsAllocated() || offset < area.GetSlotOffset(0)) return DiskArea::kData;
  const ExtentIndex extent = (offset - layout.GetExtentOffset(0)) / layout.extent_size;
  if (!std::ranges::binary_search(area.extents(), extent)) return DiskArea::kData;
  if (offset >= area.GetLogBlockOffset(0, 0) &&
      offset <= area.GetLogBlockOffset(1, area.GetLogBlockCount() - 1))
    return DiskArea::kChecksumLog;
  if (offset <= area.GetSlotOffset(area.GetSectorPageCount() - 1)) return DiskArea::kChecksumPages;
  if (offset < area.GetSmallLogBlockOffset(0, 0)) return DiskArea::kExtentTable;
  return offset < area.GetSpareBlockOffset(0) ? DiskArea::kChecksumLog : DiskArea::kData;
}

}  // namespace

DiskArea FindDiskArea(const StoreLayout& layout, const ReservedArea& reserved_area, uint64_t offset) {
  if (offset < kHeaderAreaSize) return FindHeaderArea(offset);
  if (offset < layout.GetMarkerOffset(0)) return DiskArea::kCheckpoints;
  if (offset < layout.GetSegmentOffset(0)) return DiskArea::kJournalMarkers;
  if (offset < layout.GetTablePageOffset(0)) return DiskArea::kJournal;
  if (offset < layout.GetExtentOffset(0)) return DiskArea::kExtentTable;
  return FindExtentArea(layout, reserved_area, offset);
}

}  // namespace sidewinder
