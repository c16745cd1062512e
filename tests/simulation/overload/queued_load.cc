#include "tests/simulation/overload/queued_load.h"

#include <algorithm>
#include <cmath>

#include "tests/simulation/world/simulated_attachment.h"

namespace sidewinder {

void QueuedLoad::Advance(bool is_active) {
  if (guest_.GetOutstandingCount() < requests_.size()) {
    std::erase_if(requests_, [this](const auto& entry) {
      const auto& [due_time, request] = entry;
      if (request->status) waits_.push_back(request->arrival_time + request->latency - due_time);
      return request->status.has_value();
    });
  }
  const MonotonicTime current_time = scheduler_.GetTime();
  if (config_.requests_per_second == 0) {
    while (is_active && GetBacklog() < config_.depth) due_times_.push_back(current_time);
  } else {
    while (is_active && next_due_time_ <= current_time) {
      due_times_.push_back(next_due_time_);
      const double interval = -std::log(1 - scheduler_.random().DrawFraction()) / config_.requests_per_second;
      next_due_time_ += std::chrono::duration_cast<Duration>(1s * interval);
    }
  }
  max_backlog_ = std::max(max_backlog_, GetBacklog());
  for (; !due_times_.empty() && CanSubmitRequest(); due_times_.pop_front()) SubmitRequest(due_times_.front());
}

// As a front end does.
bool QueuedLoad::CanSubmitRequest() const {
  return requests_.empty() ||
         (requests_.size() < config_.depth && !guest_.attachments().front()->device().IsBacklogged());
}

void QueuedLoad::SubmitRequest(MonotonicTime due_time) {
  SeededRandom& random = scheduler_.random();
  SimulatedAttachment& attachment = *guest_.attachments().front();
  const bool is_write = random.DrawBool(config_.write_fraction);
  const ByteRange area = is_write ? ByteRange{kReadRangeSize, attachment.device().GetSize() - kReadRangeSize}
                                  : ByteRange{0, kReadRangeSize};
  const uint64_t size = config_.request_size;
  const ByteRange range{area.offset + random.DrawIndex(area.length / size) * size, size};
  const auto kind = is_write ? GuestRequest::Kind::kWrite : GuestRequest::Kind::kRead;
  requests_.emplace_back(due_time, guest_.SubmitRequest(attachment, kind, range));
}

Duration QueuedLoad::GetWaitQuantile(double quantile) {
  if (waits_.empty()) return Duration::max();
  std::ranges::sort(waits_);
  return waits_[quantile * (waits_.size() - 1)];
}

Duration QueuedLoad::GetLongestWait() {
  // Requests are submitted in the order of their due times.
  const Duration oldest_age = requests_.empty() ? 0s : scheduler_.GetTime() - requests_.front().first;
  return waits_.empty() ? oldest_age : std::max(oldest_age, GetWaitQuantile(1));
}

}  // namespace sidewinder
