#pragma once

#include <cstdint>

namespace sidewinder {

class ReservedArea;
struct StoreLayout;

// The part of a store's layout that contains a disk offset. See docs/disk-format.md.
enum class DiskArea : uint8_t {
  kHeader,  // Except the stored mark and the probe area.
  kStoredMark,
  kProbeArea,
  kCheckpoints,
  kJournalMarkers,
  kJournal,
  kExtentTable,
  kChecksumPages,  // And their version table.
  kChecksumLog,
  kData,  // And the spare blocks of the reserved area.
};

DiskArea FindDiskArea(const StoreLayout& layout, const ReservedArea& reserved_area, uint64_t offset);

}  // namespace sidewinder
