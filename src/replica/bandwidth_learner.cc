#include "replica/bandwidth_learner.h"

namespace sidewinder {

BandwidthLearner::BandwidthLearner(EventLoop& loop, MonitoredDisk& disk, uint64_t initial_bandwidth,
                                   absl::AnyInvocable<void(uint64_t)> change_handler)
    : loop_(loop), disk_(disk), estimator_(initial_bandwidth), change_handler_(std::move(change_handler)) {
  disk_.AddCompletionHandler([this](const auto& operation, const absl::Status& status) {
    if (status.ok()) RecordCompletion(operation.byte_count, operation.start_time, operation.was_queued);
  });
}

void BandwidthLearner::RecordCompletion(uint64_t byte_count, MonotonicTime start_time,
                                        bool shows_saturation) {
  const uint64_t old_bandwidth = estimator_.GetBandwidth();
  estimator_.RecordCompletion(byte_count, loop_.GetTime() - start_time, loop_.GetTime(), shows_saturation);
  if (estimator_.GetBandwidth() != old_bandwidth) change_handler_(estimator_.GetBandwidth());
  if (estimator_.NeedsProbe()) loop_.Post(scope_.Bind([this] { ProbeIfNeeded(); }));
}

// Random offsets avoid the device's cache.
void BandwidthLearner::ProbeIfNeeded() {
  if (!estimator_.NeedsProbe() || std::exchange(is_probing_, true)) return;
  constexpr uint64_t kSize = BandwidthEstimator::kProbeSize;
  disk_.Read({loop_.GenerateRandom() % (disk_.GetSize() / kSize) * kSize, kSize}, TrafficClass::kMetadata,
             [this, start_time = loop_.GetTime()](const absl::StatusOr<Buffer>& data) {
               is_probing_ = false;
               estimator_.RecordProbe(data.ok() ? loop_.GetTime() - start_time : Duration::max());
             });
}

}  // namespace sidewinder
