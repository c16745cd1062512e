#include "replica/resync_admission.h"

#include <algorithm>
#include <cmath>

#include "base/coverage.h"

namespace sidewinder {
namespace {

constexpr Duration kActivityInterval = 500ms;
constexpr Duration kMaxRejoinDelay = 60s;
constexpr Duration kAgeingHalfLife = 10s;  // A waiting resync ranks as half its size after this time.
// A resync this many times smaller than every active one does not wait for them, as for a rebuild of hours.
constexpr uint64_t kOvertakeRatio = 16;

}  // namespace

ResyncAdmission::ResyncAdmission(EventLoop& loop, const ReplicaConfig& config,
                                 std::function<bool()> is_contended)
    : loop_(loop),
      config_(config),
      is_contended_(std::move(is_contended)),
      admission_timer_(loop),
      activity_timer_(loop) {}

void ResyncAdmission::AddCandidate(Candidate candidate) {
  waiting_.push_back({std::move(candidate), loop_.GetTime()});
  ScheduleAdmission();
}

bool ResyncAdmission::RenewAdmission(ReplicaId replica_id, uint32_t copy_count) {
  for (Entry& entry : admitted_) {
    if (entry.candidate.replica_id == replica_id) entry.candidate.copy_count = copy_count;
  }
  if (!HasActiveResyncBelow(copy_count)) return true;
  CountRareBranch("replica.resync_preempted");
  RemoveCandidate(replica_id);
  return false;
}

void ResyncAdmission::RemoveCandidate(ReplicaId replica_id) {
  const auto has_id = [replica_id](const Entry& entry) { return entry.candidate.replica_id == replica_id; };
  waiting_.remove_if(has_id);
  if (admitted_.remove_if(has_id) > 0) ScheduleAdmission();
}

std::pair<uint32_t, double> ResyncAdmission::GetRank(const Entry& entry) const {
  const double size_rank = std::log2(1.0 + entry.candidate.remaining_bytes) -
                           ToSeconds(loop_.GetTime() - entry.start_time) / ToSeconds(kAgeingHalfLife);
  return {entry.candidate.copy_count, config_.admission_order == AdmissionOrder::kArrival ? 0 : size_rank};
}

bool ResyncAdmission::HasActiveResyncBelow(uint32_t copy_count) const {
  return std::ranges::any_of(admitted_, [copy_count](const Entry& entry) {
    return entry.is_active && entry.candidate.copy_count < copy_count;
  });
}

bool ResyncAdmission::CanAdmit(const Entry& entry) const {
  if (HasActiveResyncBelow(entry.candidate.copy_count)) return false;
  const bool is_contended = is_contended_();
  if (is_contended && entry.candidate.was_ejected_as_slow &&
      loop_.GetTime() < entry.start_time + kMaxRejoinDelay)
    return false;
  uint32_t active_count = 0;
  bool may_overtake = config_.admission_order == AdmissionOrder::kSmallestFirst;
  for (const Entry& admitted : admitted_) {
    // A resync with more copies stops at its next renewal.
    if (!admitted.is_active || admitted.candidate.copy_count > entry.candidate.copy_count) continue;
    ++active_count;
    may_overtake &= entry.candidate.remaining_bytes < admitted.candidate.remaining_bytes / kOvertakeRatio;
  }
  return active_count < (is_contended ? 1 : config_.max_resyncs_per_disk) || may_overtake;
}

void ResyncAdmission::ScheduleAdmission() {
  admission_timer_.Start({}, [this] { AdmitCandidates(); });
}

void ResyncAdmission::AdmitCandidates() {
  while (true) {
    auto best = waiting_.end();
    for (auto entry = waiting_.begin(); entry != waiting_.end(); ++entry) {
      if (CanAdmit(*entry) && (best == waiting_.end() || GetRank(*entry) < GetRank(*best))) best = entry;
    }
    if (best == waiting_.end()) break;
    admitted_.splice(admitted_.end(), waiting_, best);
    best->start_time = loop_.GetTime();
    best->candidate.admit_handler();
  }
  if (!(admitted_.empty() && waiting_.empty()) && !activity_timer_.IsPending()) {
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
