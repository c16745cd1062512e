#include "service/failover_client.h"

#include <fmt/format.h>
#include <grpcpp/client_context.h>

#include <random>

#include "base/check.h"
#include "base/units.h"

namespace sidewinder {
namespace {

// How long one server may take to connect before the next one is tried in parallel.
constexpr Duration kConnectStagger = 150ms;
// Bounds the wait of a call with a long timeout. The connection attempts continue afterwards.
constexpr Duration kMaxConnectWait = 10s;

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
                               Role peer_role, std::string peer_name)
    : addresses_(addresses), peer_role_(peer_role), peer_name_(std::move(peer_name)) {
  SW_CHECK(!addresses.empty());
  for (const std::string& address : addresses) {
    channels_.push_back(transport.CreateChannel(address, GetRoleDnsName(peer_role)));
  }
  preferred_index_ = std::random_device()() % channels_.size();
}

absl::Status FailoverClient::RunAttempts(Duration timeout, const Attempt& attempt) {
  std::vector<size_t> candidates;
  for (size_t offset = 0, first = preferred_index_; offset < channels_.size(); ++offset) {
    candidates.push_back((first + offset) % channels_.size());
  }
  absl::Status status;
  while (!candidates.empty()) {
    const std::optional<size_t> index = FindConnectedServer(candidates, std::min(timeout, kMaxConnectWait));
    if (cancelled_) return absl::CancelledError("the client is stopping");
    if (!index && !status.ok()) break;
    if (!index) {
      // gRPC reveals why a connection failed only through a call.
      status = RunAttempt(candidates.front(), kConnectStagger, attempt);
      if (!IsOutcomeUnknown(status)) return status;
      return absl::UnavailableError(
          fmt::format("no {} is reachable at {} ({})", GetRoleName(peer_role_), fmt::join(addresses_, ", "),
                      absl::IsDeadlineExceeded(status) ? "the connection attempt is unanswered"
                                                       : std::string(status.message())));
    }
    status = RunAttempt(*index, timeout, attempt);
    preferred_index_ = IsOutcomeUnknown(status) ? (*index + 1) % channels_.size() : *index;
    if (!IsOutcomeUnknown(status)) break;
    std::erase(candidates, *index);
  }
  return status;
}

void FailoverClient::CancelCalls() {
  const std::lock_guard lock(mutex_);
  cancelled_ = true;
  for (grpc::ClientContext* context : active_contexts_) context->TryCancel();
}

std::optional<size_t> FailoverClient::FindConnectedServer(const std::vector<size_t>& candidates,
                                                          Duration timeout) {
  const MonotonicTime deadline = std::chrono::steady_clock::now() + timeout;
  bool connecting = false;
  do {
    connecting = false;
    for (const size_t index : candidates) {
      const grpc_connectivity_state state = WaitForConnectResult(*channels_[index]);
      if (state == GRPC_CHANNEL_READY) return index;
      connecting |= state != GRPC_CHANNEL_TRANSIENT_FAILURE;
    }
  } while (connecting && !cancelled_ && std::chrono::steady_clock::now() < deadline);
  // gRPC reconnects only while a thread waits in it, and a process without a server has no other such thread.
  const auto poll_deadline = std::chrono::system_clock::now() + 20ms;
  if (channels_[candidates.front()]->WaitForConnected(poll_deadline)) return candidates.front();
  return std::nullopt;
}

absl::Status FailoverClient::RunAttempt(size_t index, Duration timeout, const Attempt& attempt) {
  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + timeout);
  {
    const std::lock_guard lock(mutex_);
    if (cancelled_) context.TryCancel();
    active_contexts_.insert(&context);
  }
  const grpc::Status status = attempt(channels_[index], context);
  const std::lock_guard lock(mutex_);
  active_contexts_.erase(&context);
  if (status.error_code() == grpc::DEADLINE_EXCEEDED &&
      std::chrono::system_clock::now() >= context.deadline()) {
    return absl::DeadlineExceededError(fmt::format("the {} at {} did not answer within {}",
                                                   GetRoleName(peer_role_), addresses_[index],
                                                   FormatDuration(timeout)));
  }
  return status.ok() ? CheckResponder(context, peer_name_) : FromGrpcStatus(status);
}

}  // namespace sidewinder
