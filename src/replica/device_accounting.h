#pragma once

#include <array>
#include <atomic>
#include <string_view>

#include "disk/disk.h"
#include "store/disk_area.h"

namespace sidewinder {

// Why a device operation was sent. docs/monitoring.md describes each value.
enum class DevicePurpose : uint8_t {
  kGuestRead,
  kGuestJournal,
  kGuestDirectWrite,
  kBackgroundRead,
  kBackgroundWrite,
  kMetadataJournal,
  kJournalMarker,
  kWriteBack,
  kWriteBackRead,
  kChecksumPageRead,
  kChecksumPageWrite,
  kChecksumLog,
  kExtentTable,
  kCheckpoint,
  kStoredMark,
  kFlush,
  kDeallocation,
  kProgressProbe,
  kCapacityProbe,
  kBandwidthProbe,
  kOther,
};

// The metric labels, indexed by DevicePurpose.
inline constexpr auto kDevicePurposeNames = std::to_array<std::string_view>({"guest_read",
                                                                             "guest_journal",
                                                                             "guest_direct_write",
                                                                             "background_read",
                                                                             "background_write",
                                                                             "metadata_journal",
                                                                             "journal_marker",
                                                                             "write_back",
                                                                             "write_back_read",
                                                                             "checksum_page_read",
                                                                             "checksum_page_write",
                                                                             "checksum_log",
                                                                             "extent_table",
                                                                             "checkpoint",
                                                                             "stored_mark",
                                                                             "flush",
                                                                             "deallocation",
                                                                             "progress_probe",
                                                                             "capacity_probe",
                                                                             "bandwidth_probe",
                                                                             "other"});
static_assert(kDevicePurposeNames.size() == static_cast<size_t>(DevicePurpose::kOther) + 1);

// Both take the area that contains the operation's first byte.
DevicePurpose ClassifyRead(DiskArea area, TrafficClass traffic_class, uint64_t byte_count);
DevicePurpose ClassifyWrite(DiskArea area, TrafficClass traffic_class, uint64_t byte_count);

// Counts the completed operations of one disk, failed ones included. Only the disk's thread may record, and
// any thread may read.
class DeviceAccounting {
 public:
  struct Totals {
    uint64_t operation_count = 0;
    uint64_t byte_count = 0;
    Duration latency_sum{};
  };

  void RecordOperation(DevicePurpose purpose, uint64_t byte_count, Duration latency);
  // Adds the counts of `purpose` to `totals`.
  void AddTotals(DevicePurpose purpose, Totals& totals) const;

 private:
  struct Counters {
    std::atomic<uint64_t> operation_count;
    std::atomic<uint64_t> byte_count;
    std::atomic<uint64_t> latency_nanoseconds;
  };

  std::array<Counters, kDevicePurposeNames.size()> counters_;
};

}  // namespace sidewinder
