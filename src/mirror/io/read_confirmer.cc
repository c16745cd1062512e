#include "mirror/io/read_confirmer.h"

#include "base/coverage.h"

namespace sidewinder {
namespace {

// A read is overdue after one to two of these.
constexpr Duration kConfirmationCheckInterval = 25ms;
// Per connection. It leaves credits for polls and records.
constexpr int kMaxOutstandingConfirmationCount = 96;

}  // namespace

uint64_t ReadConfirmer::StartRead() {
  if (!std::exchange(is_request_posted_, true))
    context_.environment.loop.Post(scope_.Bind([this] { ConfirmStartedReads(); }));
  return ++last_read_number_;
}

void ReadConfirmer::ConfirmStartedReads() {
  is_request_posted_ = false;
  RequestConfirmations(last_read_number_, context_.replicas.GetMask([this](const Replica& replica) {
    return GetState(replica).data_read_number == last_read_number_;
  }));
  if (check_time_ == MonotonicTime::max()) {
    checked_read_number_ = last_read_number_;
    check_time_ = context_.clock.GetTime() + kConfirmationCheckInterval;
  }
  context_.clock.WakeUnlessAnswered(check_time_);
}

ReadConfirmer::ReplicaState& ReadConfirmer::GetState(const Replica& replica) {
  ReplicaState& state = states_[replica.slot_index];
  if (state.replica_id != replica.id()) state = {.replica_id = replica.id()};
  return state;
}

ReplicaMask ReadConfirmer::GetConfirmedMask(uint64_t read_number) const {
  return context_.replicas.GetMask([&](const Replica& replica) {
    const ReplicaState& state = states_[replica.slot_index];
    return state.replica_id == replica.id() && state.confirmed_read_number >= read_number;
  });
}

bool ReadConfirmer::IsSufficient(ReplicaMask confirmed_mask) const {
  return IsOwnershipConfirmed(confirmed_mask, context_.replicas.GetInSyncMask(),
                              context_.replicas.GetRequiredMask());
}

bool ReadConfirmer::IsConfirmed(uint64_t read_number) const {
  return !context_.attach.is_quorum_mode() ||
         (context_.attach.is_serving() && IsSufficient(GetConfirmedMask(read_number)));
}

ReplicaSet::List ReadConfirmer::ListConfirmers(ReplicaMask excluded_mask) const {
  const ReplicaSet& replicas = context_.replicas;
  return replicas.Select(replicas.GetRequiredMask() & replicas.GetMask(&Replica::IsUsable) & ~excluded_mask);
}

void ReadConfirmer::RequestConfirmations(uint64_t read_number, ReplicaMask data_mask) {
  ReplicaMask expected_mask = data_mask | context_.replicas.GetMask([&](const Replica& replica) {
    const ReplicaState& state = GetState(replica);
    return std::max(state.confirmed_read_number, state.stream_requests.read_number) >= read_number;
  });
  const auto get_cost = [this](const Replica* replica) {
    return std::pair(!replica->IsInSync(), GetState(*replica).stream_requests.outstanding_count);
  };
  while (!IsSufficient(expected_mask)) {
    const ReplicaSet::List replicas = ListConfirmers(expected_mask);
    if (replicas.empty()) return;
    Replica& replica = *std::ranges::min(replicas, {}, get_cost);
    SendRequest(replica, ReplicaLink::ChannelKind::kStream);
    expected_mask |= replica.mask();
  }
}

void ReadConfirmer::SendRequest(Replica& replica, ReplicaLink::ChannelKind channel_kind) {
  ReplicaState& state = GetState(replica);
  RequestState& requests =
      channel_kind == ReplicaLink::ChannelKind::kStream ? state.stream_requests : state.control_requests;
  if (requests.outstanding_count == kMaxOutstandingConfirmationCount) return;
  ++requests.outstanding_count;
  requests.read_number = last_read_number_;
  replica.link.ConfirmStream(channel_kind,
                             [this, &replica, &requests, read_number = last_read_number_](bool is_confirmed) {
                               --requests.outstanding_count;
                               if (is_confirmed) return RecordReply(replica, read_number);
                               requests.read_number = 0;
                             });
}

void ReadConfirmer::RecordReply(const Replica& replica, uint64_t read_number) {
  if (!context_.attach.is_quorum_mode()) return;
  ReplicaState& state = GetState(replica);
  if (read_number <= state.confirmed_read_number) return;
  state.confirmed_read_number = read_number;
  if (read_number == last_read_number_ && IsConfirmed(read_number)) check_time_ = MonotonicTime::max();
  ReleaseResults();
}

void ReadConfirmer::HoldResult(uint64_t read_number, MonotonicTime start_time, StatusCallback release) {
  held_results_.emplace(read_number, HeldResult{start_time, context_.clock.GetTime(), std::move(release)});
  // A replica that was expected to confirm it with data may be waiting for its disk.
  if (!is_request_posted_) RequestConfirmations(read_number, /*data_mask=*/0);
  context_.clock.WakeAt(std::min(check_time_, context_.clock.GetTime() + kConfirmationCheckInterval));
}

void ReadConfirmer::ReleaseResults() {
  while (!held_results_.empty() && IsConfirmed(held_results_.begin()->first))
    held_results_.extract(held_results_.begin()).mapped().release(absl::OkStatus());
}

void ReadConfirmer::Advance() {
  ReleaseResults();
  if (IsConfirmed(last_read_number_)) {
    check_time_ = MonotonicTime::max();
    return;
  }
  if (check_time_ != MonotonicTime::max() && !context_.clock.CheckDeadline(check_time_)) return;
  const uint64_t overdue_read_number = std::exchange(checked_read_number_, last_read_number_);
  check_time_ = context_.clock.GetTime() + kConfirmationCheckInterval;
  context_.clock.WakeAt(check_time_);
  if (IsConfirmed(overdue_read_number)) return;
  for (Replica* replica : ListConfirmers(GetConfirmedMask(overdue_read_number))) {
    if (GetState(*replica).control_requests.read_number >= overdue_read_number) continue;
    CountRareBranch("mirror.confirmation_overdue");
    SendRequest(*replica, ReplicaLink::ChannelKind::kControl);
  }
}

std::optional<EjectionDecision> ReadConfirmer::EvaluateReplica(const Replica& replica) const {
  if (held_results_.empty()) return std::nullopt;
  const auto& [read_number, result] = *held_results_.begin();
  const ReplicaMask confirmed_mask = GetConfirmedMask(read_number);
  const ReplicaMask survivor_mask = confirmed_mask & context_.replicas.GetMask(&Replica::IsWorking);
  if ((confirmed_mask & replica.mask()) != 0 || survivor_mask == 0 || IsConfirmed(read_number))
    return std::nullopt;
  const MonotonicTime send_time = context_.GetSendTime(result.start_time + 2 * kConfirmationCheckInterval);
  // A confirmation needs no disk, but an open does.
  MonotonicTime commit_time = replica.health.GetSilenceTime(send_time);
  if (!replica.link.IsOpen()) commit_time = std::min(commit_time, replica.health.GetStallTime(send_time));
  // If the survivor was late too, the suspect gets time to follow.
  if (result.hold_time - result.start_time > kHealthyLatency)
    commit_time = std::max(commit_time, result.hold_time + kHealthyLatency);
  const MonotonicTime prepare_time =
      std::min(commit_time, std::max(send_time + context_.config.stall_timeout - kStallPrepareLead,
                                     commit_time - kDeadlinePrepareLead));
  return EjectionDecision{EjectionDecision::Cause::kUnconfirmedRead, prepare_time, commit_time,
                          survivor_mask};
}

void ReadConfirmer::FailReads(const absl::Status& error) {
  while (!held_results_.empty()) held_results_.extract(held_results_.begin()).mapped().release(error);
}

}  // namespace sidewinder
