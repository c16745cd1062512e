#include "service/call_limit.h"

#include <fmt/format.h>
#include <grpcpp/grpcpp.h>

#include <atomic>
#include <map>
#include <mutex>

#include "base/revocation_list.h"
#include "service/rpc.h"

namespace sidewinder {
namespace {

// Calls up to this count are not worth the cost of watching their caller's revocation.
constexpr int kMaxUnwatchedCallCount = 8;

std::atomic<int> max_node_call_count;
std::atomic<int> node_call_count;

// Of the call that this thread serves.
struct RunningCall {
  std::atomic<int>* caller_call_count = nullptr;
  bool exceeds_limit = false;
  RevocationList::Watch revocation_watch;
};
thread_local RunningCall running_call;

int GetReservedThreadCount(int max_call_count) { return std::max(4, max_call_count / 8); }

// The two callbacks enclose a call's handler and the sending of its reply, which the caller can stall.
class CallCounter final : public grpc::Server::GlobalCallbacks {
  void PreSynchronousRequest(grpc::ServerContext* context) override {
    const std::optional<Identity> peer = GetPeerIdentity(*context);
    // Controllers and API clients may stop any volume anyway, and run calls for many nodes at once.
    if (!peer || peer->role == Role::kController || IsApiClient(peer->role)) return;
    std::atomic<int>& call_count = GetCallCount(*peer);
    const int free_count = max_node_call_count - ++node_call_count;
    const int own_count = ++call_count;
    // A caller's only call may take a reserved thread, so other callers cannot stop its heartbeats.
    const int reserved_count = own_count == 1 ? GetReservedThreadCount(max_node_call_count) : 0;
    running_call = {.caller_call_count = &call_count,
                    .exceeds_limit = own_count > free_count + reserved_count};
    if (running_call.exceeds_limit) {
      context->TryCancel();
    } else if (own_count > kMaxUnwatchedCallCount) {
      running_call.revocation_watch =
          GetRevocationList().WatchPeer(GetPeerCertificate(*context), [context] { context->TryCancel(); });
    }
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

int SetNodeCallLimit(int max_call_count) {
  max_node_call_count = max_call_count;
  static std::once_flag installation;
  // gRPC 1.51 takes ownership, although its header says otherwise.
  std::call_once(installation, [] { grpc::Server::SetGlobalCallbacks(new CallCounter); });
  // One reserve is for the first call of each node, and the other for controllers and API clients.
  return max_call_count + 2 * GetReservedThreadCount(max_call_count);
}

absl::Status CheckNodeCallLimit() {
  if (!running_call.exceeds_limit) return absl::OkStatus();
  return absl::UnavailableError(fmt::format(
      "the caller has more running calls than are free of the limit of {}", max_node_call_count.load()));
}

}  // namespace sidewinder
