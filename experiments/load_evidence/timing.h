#pragma once

#include "base/throughput_meter.h"
#include "base/time.h"

// How the 2 s that a guest may wait are spent. Time in a queue is outside this budget; see load_evidence.h.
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
// Only queue time beyond this postpones the deadline, so a short queue costs the guest nothing.
inline constexpr Duration kQueueAllowance = 200ms;
static_assert(kDefaultRequestDeadline - kQueueAllowance > kHealthyLatency + kHealthyPause);

// A survivor with an unanswered write of this age is delayed too, by more than a burst or a pause.
inline constexpr Duration kMinSurvivorQueueTime = 2 * kHealthyPause;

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
// A replica whose server lags more than this has no capacity to spare.
inline constexpr Duration kMaxSurvivorLag = 60ms;

// A write of this age makes the host ask all replicas for load reports.
inline constexpr Duration kLoadReportAge = 450ms;
inline constexpr Duration kLoadReportInterval = 100ms;
inline constexpr Duration kMaxReportGap = kLoadReportInterval + kMinSecondTimeout;
inline constexpr Duration kLoadSampleLifetime = 4 * kLoadReportInterval;
// An overload or a lack of capacity must last this long, which a healthy pause and the burst after it do not.
inline constexpr Duration kCapacityConfirmation = 500ms;
static_assert(kCapacityConfirmation > kHealthyPause + RateHistory::kInterval);
// A confirmed lack of capacity ejects this long before the request deadline, once no healthy replica would
// take as long. That leaves time to complete the backlog of all volumes that eject together.
inline constexpr Duration kCapacityDeadlineLead = kDefaultRequestDeadline - kHealthyLatency - kHealthyPause;
// A survivor with a queue of its own may yet turn out to be as slow.
inline constexpr Duration kMinCapacityDeadlineLead = 100ms;
// A lagging server delivers in bursts, so its link or CPU gets as long as the request deadline allows.
inline constexpr Duration kMaxCapacityConfirmation = 800ms;
static_assert(kLoadReportAge + 3 * kLoadReportInterval + kMaxCapacityConfirmation < kDefaultRequestDeadline);
// The slow replica's report, the peer's capacity probe and its report, and the confirmation.
static_assert(RateHistory::kCurrentPeriod + RateHistory::kInterval + 3 * kLoadReportInterval + kHealthyPause +
                  kCapacityConfirmation <
              kDefaultRequestDeadline);

}  // namespace sidewinder
