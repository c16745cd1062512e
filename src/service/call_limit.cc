#include "service/call_limit.h"

#include <fmt/format.h>
#include <grpcpp/grpcpp.h>

#include <atomic>
#include <map>
#include <mutex>

#include "service/rpc.h"

namespace sidewinder {
namespace {

std::atomic<int> max_node_call_count;
std::atomic<int> node_call_count;

// Of the call that this thread serves.
struct RunningCall {
  std::atomic<int>* caller_call_count = nullptr;
  bool exceeds_limit = false;
};
thread_local RunningCall running_call;

// The two callbacks enclose a call's handler and the sending of its reply, which the caller can stall.
class CallCounter final : public grpc::Server::GlobalCallbacks {
  void PreSynchronousRequest(grpc::ServerContext* context) override {
    const std::optional<Identity> peer = GetPeerIdentity(*context);
    // Controllers and API clients may stop any volume anyway, and run calls for many nodes at once.
    if (!peer || peer->role == Role::kController || IsApiClient(peer->role)) return;
    std::atomic<int>& call_count = GetCallCount(*peer);
    const int free_count = max_node_call_count - ++node_call_count;
    running_call = {.caller_call_count = &call_count, .exceeds_limit = ++call_count > free_count};
    if (running_call.exceeds_limit) context->TryCancel();
  }

  void PostSynchronousRequest(grpc::ServerContext*) override {
    if (std::atomic<int>* call_count = std::exchange(running_call, {}).caller_call_count) {
      --*call_count;
      --node_call_count;
    }
  }

  std::atomic<int>& GetCallCount(const Identity& caller) {
    const std::lock_guard lock(mutex_);
    return call_counts_[{caller.role, caller.name}];
  }

  std::mutex mutex_;
  std::map<std::pair<Role, std::string>, std::atomic<int>> call_counts_;  // The CA bounds its size.
};

}  // namespace

void SetNodeCallLimit(int max_call_count) {
  max_node_call_count = max_call_count;
  static std::once_flag installation;
  // gRPC 1.51 takes ownership, although its header says otherwise.
  std::call_once(installation, [] { grpc::Server::SetGlobalCallbacks(new CallCounter); });
}

absl::Status CheckNodeCallLimit() {
  if (!running_call.exceeds_limit) return absl::OkStatus();
  return absl::UnavailableError(fmt::format(
      "the caller has more running calls than are free of the limit of {}", max_node_call_count.load()));
}

}  // namespace sidewinder
