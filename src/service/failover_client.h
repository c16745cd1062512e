#pragma once

#include <grpcpp/channel.h>

#include <atomic>
#include <functional>
#include <mutex>
#include <set>

#include "base/time.h"
#include "service/call_outcome.h"
#include "service/rpc.h"

namespace sidewinder {

// Calls any one of several equivalent gRPC servers, such as the controllers. It starts at a random server and
// stays with the last one that answered. Thread-safe. Calls block, so never use it on a data-path thread.
//
//   FailoverClient controllers(transport, config.controllers, Role::kController);
//   absl::StatusOr<pb::Reply> reply = controllers.Call(&pb::Service::Stub::Method, request, 2s);
class FailoverClient {
 public:
  using Attempt = std::function<grpc::Status(const std::shared_ptr<grpc::Channel>&, grpc::ClientContext&)>;

  // Requires at least one address. An empty `peer_name` accepts any node of `peer_role`.
  FailoverClient(const RpcTransport& transport, const std::vector<std::string>& addresses, Role peer_role,
                 std::string peer_name = "");

  // Tries each server at most once, with `timeout` for each, and moves on after Unavailable or
  // DeadlineExceeded. So the method must be safe to repeat. Fails promptly if all servers refuse connections.
  template <typename Stub, typename Request, typename Response>
  absl::StatusOr<Response> Call(grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&, Response*),
                                const Request& request, Duration timeout) {
    Response response;
    const absl::Status status = RunAttempts(timeout, [&](const auto& channel, grpc::ClientContext& context) {
      return (Stub(channel).*method)(&context, request, &response);
    });
    if (!status.ok()) return status;
    return response;
  }

  // The general form of Call, for streams.
  absl::Status RunAttempts(Duration timeout, const Attempt& attempt);

  // Makes current and future calls return Cancelled.
  void CancelCalls();

 private:
  // Returns the first of `candidates` that is connected, or that connects within `timeout`.
  std::optional<size_t> FindConnectedServer(const std::vector<size_t>& candidates, Duration timeout);
  absl::Status RunAttempt(size_t index, Duration timeout, const Attempt& attempt);

  const std::vector<std::string> addresses_;
  const Role peer_role_;
  const std::string peer_name_;
  std::vector<std::shared_ptr<grpc::Channel>> channels_;
  std::atomic<size_t> preferred_index_;
  std::atomic<bool> cancelled_ = false;
  std::mutex mutex_;
  std::set<grpc::ClientContext*> active_contexts_;  // Guarded by mutex_.
};

}  // namespace sidewinder
