#include "replica/monitored_disk.h"

namespace sidewinder {

void MonitoredDisk::Read(ByteRange range, TrafficClass traffic_class, ResultCallback<Buffer> callback) {
  Operation operation{ProbeKind::kRead, traffic_class, range.length};
  RecordStart(operation);
  disk_.Read(range, traffic_class,
             [this, operation, callback = std::move(callback)](absl::StatusOr<Buffer> data) mutable {
               RecordCompletion(operation, data.status());
               callback(std::move(data));
             });
}

void MonitoredDisk::Write(uint64_t offset, BufferList data, Durability durability, TrafficClass traffic_class,
                          StatusCallback callback) {
  Operation operation{std::nullopt, traffic_class, GetTotalSize(data)};
  if (durability == Durability::kDurable) operation.kind = ProbeKind::kDurableWrite;
  disk_.Write(offset, std::move(data), durability, traffic_class,
              TrackOperation(operation, std::move(callback)));
}

void MonitoredDisk::WriteZeroes(ByteRange range, TrafficClass traffic_class, StatusCallback callback) {
  disk_.WriteZeroes(range, traffic_class,
                    TrackOperation({std::nullopt, traffic_class, 0}, std::move(callback)));
}

void MonitoredDisk::Flush(StatusCallback callback) {
  disk_.Flush(TrackOperation({ProbeKind::kDurableWrite, TrafficClass::kMetadata, 0}, std::move(callback)));
}

StatusCallback MonitoredDisk::TrackOperation(Operation operation, StatusCallback callback) {
  RecordStart(operation);
  return [this, operation, callback = std::move(callback)](absl::Status status) mutable {
    RecordCompletion(operation, status);
    callback(std::move(status));
  };
}

void MonitoredDisk::RecordStart(Operation& operation) {
  operation.start_time = loop_.GetTime();
  if (operation.kind) {
    DeviceActivity& activity = activities_[static_cast<size_t>(*operation.kind)];
    if (!activity.unanswered_start_time) activity.unanswered_start_time = operation.start_time;
    if (activity.outstanding_count++ == 0) activity.wait_start_time = operation.start_time;
  }
  if (start_handler_) start_handler_(operation.traffic_class, operation.byte_count);
}

void MonitoredDisk::RecordCompletion(const Operation& operation, const absl::Status& status) {
  if (status.ok()) {
    byte_counts_[static_cast<size_t>(operation.traffic_class)] += operation.byte_count;
    if (success_handler_) success_handler_(operation.byte_count, loop_.GetTime() - operation.start_time);
  } else {
    ++error_count_;
  }
  if (!operation.kind) return;

  const MonotonicTime current_time = loop_.GetTime();
  DeviceActivity& activity = activities_[static_cast<size_t>(*operation.kind)];
  --activity.outstanding_count;
  activity.wait_start_time = current_time;
  activity.unanswered_start_time.reset();
  if (status.ok()) {
    activity.last_success_time = current_time;
    activity.consecutive_error_count = 0;
    if (latency_handler_) latency_handler_(current_time - operation.start_time);
  } else {
    if (activity.consecutive_error_count++ == 0) activity.first_error_time = current_time;
    activity.last_error = status;
  }
}

}  // namespace sidewinder
