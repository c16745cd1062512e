#include "service/failover_client.h"

#include <fmt/format.h>
#include <grpcpp/client_context.h>

#include <random>

#include "base/check.h"
#include "base/status_macros.h"
#include "base/units.h"
#include "service/cluster_binding.h"
#include "service/parallel.h"
#include "service/wakeup_signal.h"

namespace sidewinder {
namespace {

// How long one server may take to connect before the next one is tried in parallel.
constexpr Duration kConnectStagger = 150ms;
// Bounds the wait of a call with a long timeout. The connection attempts continue afterwards.
constexpr Duration kMaxConnectWait = 10s;
// A handover can meet a stalled server on two hosts in turn, and must still end within 2 s.
constexpr Duration kProbeDelay = 150ms;
constexpr Duration kProbeTimeout = 250ms;
constexpr Duration kMinProbePause = 25ms;
constexpr Duration kMaxProbePause = 2s;

grpc_connectivity_state WaitForConnectResult(grpc::Channel& channel) {
  const auto deadline = std::chrono::system_clock::now() + kConnectStagger;
  while (true) {
    const grpc_connectivity_state state = channel.GetState(/*try_to_connect=*/true);
    if (state == GRPC_CHANNEL_READY || state == GRPC_CHANNEL_TRANSIENT_FAILURE ||
        !channel.WaitForStateChange(state, deadline)) {
      return state;
    }
  }
}

}  // namespace

FailoverClient::FailoverClient(const RpcTransport& transport, const std::vector<std::string>& addresses,
                               Role peer_role, std::string peer_name, ServerCheck check_server)
    : addresses_(addresses),
      peer_role_(peer_role),
      peer_name_(std::move(peer_name)),
      check_server_(std::move(check_server)) {
  SW_CHECK(!addresses.empty());
  for (const std::string& address : addresses) {
    channels_.emplace_back(transport, address, GetRoleDnsName(peer_role));
  }
  preferred_index_ = std::random_device()() % channels_.size();
}

void FailoverClient::StartProbing(Attempt probe, std::function<void(size_t)> handle_restart) {
  if (channels_.size() == 1) return;
  probe_thread_ = std::jthread([this, probe = std::move(probe), handle_restart = std::move(handle_restart)](
                                   const std::stop_token& stop_token) {
    while (const std::optional<size_t> index = WaitForLateAttempt(stop_token)) {
      if (!ProbeServer(*index, probe)) RestartOnResponsiveServer(stop_token, probe, handle_restart);
      WakeupSignal().WaitFor(stop_token, kProbeDelay);
    }
  });
}

const FailoverClient::ActiveAttempt* FailoverClient::FindOldestRestartableAttempt() const {
  const auto attempt = std::ranges::find_if(active_attempts_, &ActiveAttempt::is_restartable);
  return attempt == active_attempts_.end() ? nullptr : *attempt;
}

std::optional<size_t> FailoverClient::WaitForLateAttempt(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (true) {
    attempt_started_.wait(lock, stop_token, [this] { return FindOldestRestartableAttempt() != nullptr; });
    if (stop_token.stop_requested()) return std::nullopt;
    const ActiveAttempt& oldest = *FindOldestRestartableAttempt();
    const MonotonicTime probe_time = oldest.start_time + kProbeDelay;
    if (std::chrono::steady_clock::now() >= probe_time) return oldest.index;
    attempt_started_.wait_until(lock, stop_token, probe_time, [] { return false; });
  }
}

bool FailoverClient::ProbeServer(size_t index, const Attempt& probe) {
  ActiveAttempt active{.index = index};
  return !IsOutcomeUnknown(RunAttempt(active, kProbeTimeout, probe));
}

void FailoverClient::RestartOnResponsiveServer(const std::stop_token& stop_token, const Attempt& probe,
                                               const std::function<void(size_t)>& handle_restart) {
  std::atomic<bool> has_restarted = false;
  const auto is_needed = [&] {
    const std::lock_guard lock(mutex_);
    return !has_restarted && !stop_token.stop_requested() && FindOldestRestartableAttempt() != nullptr;
  };
  RunInParallel(channels_.size(), channels_.size(), [&](size_t index) {
    for (Duration pause = kMinProbePause; is_needed(); pause = std::min(pause * 5 / 4, kMaxProbePause)) {
      const MonotonicTime probe_time = std::chrono::steady_clock::now();
      if (!ProbeServer(index, probe)) {
        WakeupSignal().WaitFor(stop_token, pause);
      } else if (!has_restarted.exchange(true)) {
        // Includes those on `index`: an etcd member never answers what it has forwarded to a lost leader.
        RestartAttemptsIf(index, [&](const ActiveAttempt& active) { return active.start_time < probe_time; });
        handle_restart(index);
      }
    }
  });
}

void FailoverClient::RestartAttemptsIf(size_t index,
                                       absl::FunctionRef<bool(const ActiveAttempt&)> predicate) {
  const std::lock_guard lock(mutex_);
  preferred_index_ = index;
  for (ActiveAttempt* active : active_attempts_) {
    if (!active->is_restartable || !predicate(*active)) continue;
    active->must_restart = true;
    active->context->TryCancel();
  }
}

void FailoverClient::MoveCallsToServer(size_t index) {
  RestartAttemptsIf(index, [&](const ActiveAttempt& active) { return active.index != index; });
}

void FailoverClient::PreferNextServer() { preferred_index_ = (preferred_index_ + 1) % channels_.size(); }

std::vector<size_t> FailoverClient::ListCandidates() const {
  std::vector<size_t> candidates;
  for (size_t offset = 0, first = preferred_index_; offset < channels_.size(); ++offset) {
    candidates.push_back((first + offset) % channels_.size());
  }
  return candidates;
}

absl::Status FailoverClient::RunAttempts(Duration timeout, const Attempt& attempt, int max_restart_count) {
  std::vector<size_t> candidates = ListCandidates();
  absl::Status status;
  while (!candidates.empty()) {
    const std::optional<size_t> index = FindConnectedServer(candidates, std::min(timeout, kMaxConnectWait));
    if (cancelled_) return absl::CancelledError("the client is stopping");
    if (!index && !status.ok()) break;
    if (!index) {
      // gRPC reveals why a connection failed only through a call.
      ActiveAttempt active{.index = candidates.front()};
      status = RunAttempt(active, kConnectStagger, attempt);
      if (!IsOutcomeUnknown(status)) return status;
      return absl::UnavailableError(
          fmt::format("no {} is reachable at {} ({})", GetRoleName(peer_role_), fmt::join(addresses_, ", "),
                      absl::IsDeadlineExceeded(status) ? "the connection attempt is unanswered"
                                                       : std::string(status.message())));
    }
    ActiveAttempt active{.index = *index, .is_restartable = max_restart_count > 0};
    status = RunAttempt(active, timeout, attempt);
    if (active.must_restart && IsOutcomeUnknown(status)) {
      --max_restart_count;
      candidates = ListCandidates();
      continue;
    }
    preferred_index_ = IsOutcomeUnknown(status) ? (*index + 1) % channels_.size() : *index;
    if (!IsOutcomeUnknown(status)) break;
    std::erase(candidates, *index);
  }
  return status;
}

void FailoverClient::CancelCalls() {
  const std::lock_guard lock(mutex_);
  cancelled_ = true;
  for (const ActiveAttempt* active : active_attempts_) active->context->TryCancel();
}

std::optional<size_t> FailoverClient::FindConnectedServer(const std::vector<size_t>& candidates,
                                                          Duration timeout) {
  const MonotonicTime deadline = std::chrono::steady_clock::now() + timeout;
  bool connecting = false;
  do {
    connecting = false;
    for (const size_t index : candidates) {
      const grpc_connectivity_state state = WaitForConnectResult(*channels_[index].GetChannel());
      if (state == GRPC_CHANNEL_READY) return index;
      channels_[index].RefreshAddresses();
      connecting |= state != GRPC_CHANNEL_TRANSIENT_FAILURE;
    }
  } while (connecting && !cancelled_ && std::chrono::steady_clock::now() < deadline);
  // gRPC reconnects only while a thread waits in it, and a process without a server has no other such thread.
  const auto poll_deadline = std::chrono::system_clock::now() + 20ms;
  if (channels_[candidates.front()].GetChannel()->WaitForConnected(poll_deadline)) return candidates.front();
  return std::nullopt;
}

absl::Status FailoverClient::RunAttempt(ActiveAttempt& active, Duration timeout, const Attempt& attempt) {
  if (check_server_) {
    SW_RETURN_IF_ERROR(check_server_(
        active.index, [&](const Attempt& check) { return RunUncheckedAttempt(active, timeout, check); }));
  }
  return RunUncheckedAttempt(active, timeout, attempt);
}

absl::Status FailoverClient::RunUncheckedAttempt(ActiveAttempt& active, Duration timeout,
                                                 const Attempt& attempt) {
  grpc::ClientContext context;
  AddCallerClusterId(context, GetClusterId());
  context.set_deadline(std::chrono::system_clock::now() + timeout);
  std::unique_lock lock(mutex_);
  if (cancelled_) context.TryCancel();
  if (active.is_restartable && FindOldestRestartableAttempt() == nullptr) attempt_started_.notify_one();
  active.context = &context;
  const auto entry = active_attempts_.insert(active_attempts_.end(), &active);
  lock.unlock();
  const grpc::Status status = attempt(channels_[active.index].GetChannel(), context);
  lock.lock();
  active_attempts_.erase(entry);
  active.context = nullptr;
  if (status.error_code() == grpc::DEADLINE_EXCEEDED &&
      std::chrono::system_clock::now() >= context.deadline()) {
    return absl::DeadlineExceededError(fmt::format("the {} at {} did not answer within {}",
                                                   GetRoleName(peer_role_), addresses_[active.index],
                                                   FormatDuration(timeout)));
  }
  return status.ok() ? CheckResponder(context, peer_name_) : FromGrpcStatus(status);
}

}  // namespace sidewinder
