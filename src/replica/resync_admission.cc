#include "replica/resync_admission.h"

#include <algorithm>
#include <cmath>

#include "base/coverage.h"

namespace sidewinder {
namespace {

constexpr Duration kActivityInterval = 500ms;
constexpr Duration kAgeingHalfLife = 10s;  // A waiting resync ranks as half its size after this time.
// A resync this many times smaller than every active one does not wait for them, as for a rebuild of hours.
constexpr uint64_t kOvertakeRatio = 16;

}  // namespace

ResyncAdmission::ResyncAdmission(EventLoop& loop, DiskGroup& group, uint64_t disk_bandwidth)
    : loop_(loop),
      group_(group),
      config_(group.config()),
      disk_bandwidth_(disk_bandwidth),
      admission_timer_(loop),
      activity_timer_(loop) {}

void ResyncAdmission::AddCandidate(Candidate candidate) {
  const MonotonicTime current_time = loop_.GetTime();
  if (waiting_.empty()) slot_start_time_ = current_time;
  const Duration cost = group_.ExtendAdmissionWindow(candidate.remaining_bytes, current_time);
  waiting_.push_back(
      {std::move(candidate), current_time, cost, std::ldexp(loop_.GenerateRandom() >> 11, -53)});
  ScheduleAdmission();
}

void ResyncAdmission::RemoveCandidate(ReplicaId replica_id) {
  const auto has_id = [replica_id](const Entry& entry) { return entry.candidate.replica_id == replica_id; };
  waiting_.remove_if(has_id);
  if (admitted_.remove_if(has_id) > 0) ScheduleAdmission();
}

double ResyncAdmission::GetRank(const Entry& entry) const {
  if (config_.admission_order == AdmissionOrder::kArrival) return 0;
  return std::log2(1.0 + entry.candidate.remaining_bytes) -
         ToSeconds(loop_.GetTime() - entry.start_time) / ToSeconds(kAgeingHalfLife);
}

bool ResyncAdmission::CanAdmit(const Entry& entry) const {
  uint32_t active_count = 0;
  bool may_overtake = config_.admission_order == AdmissionOrder::kSmallestFirst;
  for (const Entry& admitted : admitted_) {
    if (!admitted.is_active) continue;
    ++active_count;
    may_overtake &= entry.candidate.remaining_bytes < admitted.candidate.remaining_bytes / kOvertakeRatio;
  }
  return active_count < config_.max_resyncs_per_disk || may_overtake;
}

// The slot is the resync's transfer time plus its share of the time that the disk would be idle.
ResyncAdmission::Slot ResyncAdmission::ComputeSlot(const Entry& entry) const {
  using Seconds = std::chrono::duration<double>;
  const double limit = group_.GetEffectiveLimit(disk_bandwidth_);
  // A later window must not postpone the resync again.
  const MonotonicTime window_end_time =
      std::min(group_.GetAdmissionWindowEnd(), waiting_.front().start_time + AdmissionWindow::kMaxLength);
  Seconds idle_time = window_end_time - slot_start_time_;
  Seconds total_cost{};
  for (const Entry& waiting : waiting_) {
    idle_time -= Seconds(waiting.candidate.remaining_bytes / limit);
    total_cost += waiting.cost;
  }
  if (idle_time <= 0s) return {loop_.GetTime(), loop_.GetTime()};
  const Seconds idle_share = idle_time * (entry.cost / total_cost);
  return {slot_start_time_ + std::chrono::floor<Duration>(entry.phase * idle_share),
          slot_start_time_ + std::chrono::floor<Duration>(idle_share) +
              GetTransferDuration(entry.candidate.remaining_bytes, limit)};
}

bool ResyncAdmission::TryAcquireAdmission(const Entry& entry) {
  const MonotonicTime current_time = loop_.GetTime();
  const Slot slot = ComputeSlot(entry);
  if (!reserved_time_ && slot.admission_time <= current_time)
    reserved_time_ = group_.ReserveAdmission(current_time);
  if (const Duration delay = reserved_time_.value_or(slot.admission_time) - current_time; delay > 0s) {
    ScheduleAdmission(delay);
    return false;
  }
  reserved_time_.reset();
  slot_start_time_ = slot.end_time;
  return true;
}

void ResyncAdmission::ScheduleAdmission(Duration delay) {
  admission_timer_.Start(delay, [this] { AdmitCandidates(); });
}

void ResyncAdmission::AdmitCandidates() {
  while (true) {
    auto best = waiting_.end();
    for (auto entry = waiting_.begin(); entry != waiting_.end(); ++entry) {
      if (CanAdmit(*entry) && (best == waiting_.end() || GetRank(*entry) < GetRank(*best))) best = entry;
    }
    if (best == waiting_.end() || !TryAcquireAdmission(*best)) break;
    admitted_.splice(admitted_.end(), waiting_, best);
    best->start_time = loop_.GetTime();
    best->candidate.admit_handler();
  }
  if (!admitted_.empty() && !activity_timer_.IsPending()) {
    activity_timer_.Start(kActivityInterval, [this] { PollActivity(); });
  }
}

void ResyncAdmission::PollActivity() {
  for (Entry& entry : admitted_) {
    if (loop_.GetTime() - entry.start_time < kActivityInterval) continue;
    entry.is_active = entry.candidate.poll_activity();
    if (!entry.is_active) CountRareBranch("replica.admitted_resync_inactive");
  }
  AdmitCandidates();
}

}  // namespace sidewinder
