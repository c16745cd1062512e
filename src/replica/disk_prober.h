#pragma once

#include <array>
#include <functional>
#include <optional>

#include "base/event_loop.h"
#include "proto/data.pb.h"
#include "replica/disk_group.h"
#include "replica/monitored_disk.h"
#include "store/store.h"

namespace sidewinder {

// Makes the absence of completions meaningful: a disk that has work or is asked about, and completes nothing,
// gets small operations until one completes. Reads and durable writes are probed apart. An idle disk causes
// no probe and no timer. See journal/disk-probes.md.
class DiskProber {
 public:
  DiskProber(EventLoop& loop, const MonitoredDisk& disk, Store& store, const ReplicaConfig& config);

  // Must be called whenever a device operation starts.
  void HandleOperationStart();

  // Probes the disk, unless it completes operations anyway.
  void ProbeIfIdle(const pb::ProgressRequest& request = {});
  // Answers a host's poll, and keeps the answer current for the next one.
  pb::ProgressReply PollProgress(const pb::ProgressRequest& request);
  // Sends one probe now, in addition to those that are due.
  void SendReadProbe(StatusCallback callback);
  void SendWriteProbe(StatusCallback callback);

  // These two are for operators and the controller. Hosts use PollProgress.
  bool IsStalled() const;
  // Returns the last error if reads or writes fail persistently.
  absl::Status GetPersistentError() const;
  absl::Status GetPersistentError(ProbeKind kind) const;
  // `handler` may be empty. It runs within one probe interval after either of the two changes.
  void SetStateChangeHandler(std::function<void()> handler) { state_change_handler_ = std::move(handler); }

  uint64_t GetProbeCount() const { return probe_count_; }

 private:
  struct ProbeState {
    ProbeKind kind;
    uint64_t outstanding_count = 0;
    MonotonicTime last_probe_time;
    MonotonicTime demand_end_time;  // Until then the disk is probed even if it has no work.
  };

  std::optional<MonotonicTime> GetNextProbeTime(const ProbeState& state) const;
  // Returns when operations that are ahead of the outstanding ones last completed.
  MonotonicTime GetQueueProgressTime(const DeviceActivity& activity) const;
  void SendDueProbes();
  bool HasWork(const ProbeState& state) const;
  void SendProbe(ProbeState& state, StatusCallback callback);
  void ReportStateChange();

  EventLoop& loop_;
  const MonitoredDisk& disk_;
  Store& store_;
  const Duration probe_interval_;
  std::array<ProbeState, 2> states_{{{ProbeKind::kRead}, {ProbeKind::kDurableWrite}}};  // By ProbeKind.
  uint64_t probe_count_ = 0;
  std::function<void()> state_change_handler_;
  bool was_stalled_ = false;
  bool was_failed_ = false;
  Timer timer_;
};

}  // namespace sidewinder
