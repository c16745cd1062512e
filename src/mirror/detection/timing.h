#pragma once

#include "base/throughput_meter.h"
#include "base/time.h"

// How the 2 s that a guest may wait are spent. Time in a queue is outside this budget; see replica_load.h.
namespace sidewinder {

inline constexpr Duration kMaxGuestWait = 2s;
// Leaves a margin for the network and for the variance of a disk's latency.
inline constexpr Duration kMaxPlannedWait = kMaxGuestWait - 100ms;

// What a healthy replica may do: take this long for a request, outside queues, or pause entirely.
inline constexpr Duration kHealthyLatency = 1s;
inline constexpr Duration kHealthyDiskLatency = 900ms;
inline constexpr Duration kHealthyPause = 300ms;

// No progress. The survivor's record is stored ahead of the commit.
inline constexpr Duration kDefaultStallTimeout = 500ms;
inline constexpr Duration kStallPrepareLead = 150ms;
inline constexpr Duration kMaxStallTimeout = kMaxGuestWait - kHealthyDiskLatency;
static_assert(kDefaultStallTimeout - kStallPrepareLead >= kHealthyPause);
static_assert(kMaxStallTimeout - kStallPrepareLead + kHealthyDiskLatency <= kMaxPlannedWait);

// Silence takes kHealthyLatency, and up to this after slow replies.
inline constexpr Duration kMaxSilenceTimeout = 1600ms;
// A busy file system can hold one file's writes for several journal commits, while it serves other files.
inline constexpr Duration kMaxFileSystemWait = 1500ms;
static_assert(kMaxFileSystemWait <= kMaxSilenceTimeout);
// Two timeouts of kHealthyLatency do not fit, so the second is shortened, at most to this.
inline constexpr Duration kMinSecondTimeout = kHealthyPause + 50ms;
// A survivor that was fast can be slow by the next record.
inline constexpr Duration kMinRecordReserve = 250ms;
static_assert(kMaxSilenceTimeout + kMinRecordReserve <= kMaxPlannedWait);
static_assert(kHealthyLatency + kMinSecondTimeout + kMinRecordReserve <= kMaxPlannedWait);

// Progress, but a late write.
inline constexpr Duration kDefaultRequestDeadline = 1700ms;
inline constexpr Duration kDeadlinePrepareLead = kHealthyDiskLatency;
static_assert(kHealthyLatency < kDefaultRequestDeadline && kDefaultRequestDeadline <= kMaxPlannedWait);
// A write that leaves a queue gets this long, as on a healthy replica that also pauses.
inline constexpr Duration kMaxServiceTime = kHealthyLatency + kHealthyPause;
// A healthy replica has at least half of its peer's capacity, and so about twice its latency.
inline constexpr int kSlowLatencyFactor = 3;

// A server that is short of CPU time handles each event late by its lag. A write and the report that explains
// it take several such rounds, and one round can be twice as late as any before it.
inline constexpr Duration kToleratedServerLag = 40ms;
inline constexpr int kLagRoundCount = 8;
inline constexpr int kSilentLagRoundCount = 3;
inline constexpr Duration kMaxLaggingSilenceTimeout = 5s;
// With more lag, the two rounds of a write exceed kHealthyLatency.
inline constexpr Duration kMaxHealthyLag = kHealthyLatency / 2;
// Beside a healthy survivor, no lag postpones a stall beyond this, unless the server keeps answering other
// volumes and has yet to confirm it.
inline constexpr Duration kMaxStallDetectionTime = kDefaultRequestDeadline;
static_assert(kMaxSilenceTimeout <= kMaxStallDetectionTime && kMaxStallTimeout <= kMaxStallDetectionTime);

// A shorter wait outside the device is no backlog.
inline constexpr Duration kMinQueueDelay = 100ms;
// A write of this age makes the host ask all replicas for reports.
inline constexpr Duration kLateWriteAge = 450ms;
inline constexpr Duration kReportInterval = 100ms;
inline constexpr Duration kMaxReportInterval = 4 * kReportInterval;
inline constexpr Duration kReportLifetime = kMaxGuestWait;
// A lack of capacity must last this long, which a healthy pause and the burst after it do not.
inline constexpr Duration kCapacityConfirmation = 500ms;
static_assert(kCapacityConfirmation > kHealthyPause + RateHistory::kInterval);
// The slow replica's report, the peer's capacity probe and its report, and the confirmation.
static_assert(kLateWriteAge + 3 * kReportInterval + kCapacityConfirmation < kMaxServiceTime);

}  // namespace sidewinder
