#pragma once

#include "base/moving_median.h"
#include "base/recent_peak.h"
#include "mirror/detection/replica_load.h"
#include "mirror/detection/timing.h"
#include "mirror/mirror_config.h"

namespace sidewinder {

// The evidence about one replica's disk: when it last made progress, and how fast it answers.
// Performs no I/O and reads no clock.
class ReplicaHealth {
 public:
  explicit ReplicaHealth(Duration stall_timeout) : stall_timeout_(stall_timeout) {}

  // The disk completed a durable write, for any volume, at `progress_time`. `wait_start` is when this host
  // began to wait for the replica, or MonotonicTime::max().
  void RecordWriteProgress(MonotonicTime progress_time, MonotonicTime wait_start);
  // The disk's write waits in a file system, which completed a write to some disk at `progress_time`.
  void RecordFileSystemProgress(MonotonicTime progress_time) { file_system_progress_time_ = progress_time; }
  // The server has just answered a poll, which makes it probe the disk, or has refused a connection.
  // `stall_duration` is how long it has itself seen durable writes wait without a completion.
  void RecordObservation(Duration round_trip, MonotonicTime current_time, Duration stall_duration = {});
  // The time that the host did not run while the server was silent. It shortens the silence timeout.
  void SetSilentPause(Duration pause) { silent_pause_ = pause; }
  // Takes the lag of every reply.
  void RecordServerLag(Duration lag, MonotonicTime current_time);
  // Takes the lag of a reply to another volume, unless this one has had a later reply.
  void AdoptServerLag(Duration lag, MonotonicTime reply_time) {
    if (reply_time > last_reply_time_) RecordServerLag(lag, reply_time);
  }
  void RecordReadProgress(MonotonicTime progress_time);
  // Returns the part of `latency` that the write spent in queues.
  Duration RecordWriteLatency(Duration latency, MonotonicTime current_time);
  // `is_delivered` is false for an error, and for a reply that another replica's has preceded.
  void RecordReadLatency(Duration latency, bool is_delivered, MonotonicTime current_time);
  // Takes the part of a read's or write's round trip that it spent outside the device.
  void RecordQueueDelay(Duration delay, MonotonicTime current_time) {
    if (delay > kMinQueueDelay) queue_delay_.AddSample(delay, current_time);
  }
  // The server's ReadLatency. A change discards the host's own, older, samples of read latency.
  void RecordDiskLatency(Duration latency);

  // Returns the time at which the disk counts as stalled for a wait that began at `wait_start`. That takes
  // stall_timeout if the server confirms the stall, and longer if it is silent and its replies were recently
  // slow, as on a congested network, or if the disk waits for a file system that serves other disks.
  MonotonicTime GetStallTime(MonotonicTime wait_start) const;
  // Returns when a server that has answered nothing since `idle_start` counts as stalled.
  MonotonicTime GetSilenceTime(MonotonicTime idle_start) const;
  MonotonicTime GetEarliestStallTime(MonotonicTime wait_start) const {
    return std::max(wait_start, last_write_progress_time_) + stall_timeout_;
  }
  // Bounds GetStallTime under any lag. `lagging_reply_time` is from LaggingServers.
  MonotonicTime GetLatestStallTime(MonotonicTime wait_start, MonotonicTime lagging_reply_time) const;
  // By how much the server's thread has recently run late, beyond what the timeouts have room for.
  Duration GetServerLag(MonotonicTime time) const {
    return std::max<Duration>(server_lag_.GetPeak(time) - kToleratedServerLag, 0s);
  }
  // A lag postpones a stall, and so also the first poll and the preparation of the ejection.
  Duration GetPollDelay(MonotonicTime time) const { return std::min(GetServerLag(time), kHealthyPause); }
  // GetServerLag as of the last reply, so that it ends soon after the server has recovered.
  Duration GetCurrentServerLag() const;
  // The longest recent wait for the link, the server's CPU or its scheduler. Zero below kMinQueueDelay.
  Duration GetQueueDelay(MonotonicTime time) const { return queue_delay_.GetPeak(time); }
  // Includes time in queues. It lasts longer without replies, which are far apart on a slow device.
  Duration GetPeakWriteLatency(MonotonicTime time) const {
    return peak_write_latency_.GetPeak(std::max(last_write_reply_time_, time - kHealthyLatency));
  }
  // Writes stand in for reads on a replica that has had none recently.
  Duration GetMedianReadLatency() const { return read_latency_.GetMedian(); }

  ReplicaLoad& load() { return load_; }
  const ReplicaLoad& load() const { return load_; }
  Duration last_read_latency() const { return last_read_latency_; }
  // The mean time between read replies while reads are outstanding.
  Duration read_interval() const { return read_interval_; }
  MonotonicTime last_read_reply_time() const { return last_read_reply_time_; }
  // The latest among the answered reads.
  MonotonicTime answered_read_send_time() const { return answered_read_send_time_; }
  // Zero unless the server reports a slow disk.
  Duration disk_latency() const { return disk_latency_; }
  // Of delivered reads within kHealthyLatency, which excludes the late replies after a freeze. Reads that a
  // server answers from memory do not lower this.
  const RecentPeak& peak_read_latency() const { return peak_read_latency_; }
  // Of writes and polls.
  const RecentPeak& peak_reply_latency() const { return peak_reply_latency_; }
  MonotonicTime last_reply_time() const { return last_reply_time_; }
  MonotonicTime last_write_progress_time() const { return last_write_progress_time_; }
  MonotonicTime last_read_progress_time() const { return last_read_progress_time_; }
  // When the disk last came out of a stall.
  MonotonicTime resume_time() const { return resume_time_; }

 private:
  const Duration stall_timeout_;
  MonotonicTime last_write_progress_time_;
  MonotonicTime last_read_progress_time_;
  MonotonicTime file_system_progress_time_;
  MonotonicTime resume_time_;
  Duration silent_pause_{};
  Duration last_read_latency_{};
  Duration read_interval_{};
  MonotonicTime answered_read_send_time_;
  ReplicaLoad load_;
  Duration disk_latency_{};
  MovingMedian read_latency_;
  MonotonicTime last_read_reply_time_;
  MonotonicTime last_write_reply_time_;
  RecentPeak peak_read_latency_{2s};
  RecentPeak peak_reply_latency_{10s};
  RecentPeak peak_write_latency_{500ms};
  RecentPeak queue_delay_{250ms};
  RecentPeak server_lag_{2s};
  RecentPeak current_server_lag_{250ms};
  MonotonicTime last_reply_time_;
  // The latest run of observations without a gap.
  MonotonicTime first_observation_time_;
  MonotonicTime last_observation_time_;
};

}  // namespace sidewinder
