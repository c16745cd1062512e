#include "replica/device_accounting.h"

namespace sidewinder {
namespace {

// With a single writer, this needs no locked instruction.
void IncreaseCounter(std::atomic<uint64_t>& counter, uint64_t amount) {
  counter.store(counter.load(std::memory_order_relaxed) + amount, std::memory_order_relaxed);
}

}  // namespace

DevicePurpose ClassifyRead(DiskArea area, TrafficClass traffic_class, uint64_t byte_count) {
  if (area == DiskArea::kChecksumPages) return DevicePurpose::kChecksumPageRead;
  if (traffic_class == TrafficClass::kGuest) return DevicePurpose::kGuestRead;
  if (traffic_class == TrafficClass::kBackground) return DevicePurpose::kBackgroundRead;
  // The store reads single blocks to complete them. BandwidthLearner reads larger ranges.
  if (area == DiskArea::kData)
    return byte_count == kBlockSize ? DevicePurpose::kWriteBackRead : DevicePurpose::kBandwidthProbe;
  return ClassifyWrite(area, traffic_class, byte_count);
}

DevicePurpose ClassifyWrite(DiskArea area, TrafficClass traffic_class, uint64_t byte_count) {
  if (traffic_class == TrafficClass::kBackground) return DevicePurpose::kBackgroundWrite;
  const bool is_guest = traffic_class == TrafficClass::kGuest;
  switch (area) {
    case DiskArea::kJournal:
      return is_guest ? DevicePurpose::kGuestJournal : DevicePurpose::kMetadataJournal;
    case DiskArea::kData:
      return is_guest ? DevicePurpose::kGuestDirectWrite : DevicePurpose::kWriteBack;
    case DiskArea::kProbeArea:
      return byte_count == kBlockSize ? DevicePurpose::kProgressProbe : DevicePurpose::kBandwidthProbe;
    case DiskArea::kStoredMark:
      return DevicePurpose::kStoredMark;
    case DiskArea::kCheckpoints:
      return DevicePurpose::kCheckpoint;
    case DiskArea::kJournalMarkers:
      return DevicePurpose::kJournalMarker;
    case DiskArea::kExtentTable:
      return DevicePurpose::kExtentTable;
    case DiskArea::kChecksumPages:
      return DevicePurpose::kChecksumPageWrite;
    case DiskArea::kChecksumLog:
      return DevicePurpose::kChecksumLog;
    case DiskArea::kHeader:
      break;
  }
  return DevicePurpose::kOther;
}

void DeviceAccounting::RecordOperation(DevicePurpose purpose, uint64_t byte_count, Duration latency) {
  Counters& counters = counters_[static_cast<size_t>(purpose)];
  IncreaseCounter(counters.operation_count, 1);
  IncreaseCounter(counters.byte_count, byte_count);
  IncreaseCounter(counters.latency_nanoseconds, latency / 1ns);
}

void DeviceAccounting::AddTotals(DevicePurpose purpose, Totals& totals) const {
  const Counters& counters = counters_[static_cast<size_t>(purpose)];
  totals.operation_count += counters.operation_count;
  totals.byte_count += counters.byte_count;
  totals.latency_sum += Duration(counters.latency_nanoseconds.load());
}

}  // namespace sidewinder
