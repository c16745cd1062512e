#pragma once

#include <grpcpp/channel.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <list>
#include <mutex>
#include <thread>

#include "absl/functional/function_ref.h"
#include "base/time.h"
#include "service/call_outcome.h"
#include "service/resolving_channel.h"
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

  using AttemptRunner = std::function<absl::Status(const Attempt&)>;
  // Gets the index of a server, and a function that calls that server.
  using ServerCheck = std::function<absl::Status(size_t, const AttemptRunner&)>;

  // The `max_restart_count` of a call that a guest may be waiting for.
  static constexpr int kUrgentRestartCount = 2;

  // Requires at least one address. An empty `peer_name` accepts any node of `peer_role`.
  // `check_server` precedes each attempt, and its error replaces that attempt.
  FailoverClient(const RpcTransport& transport, const std::vector<std::string>& addresses, Role peer_role,
                 std::string peer_name = "", ServerCheck check_server = nullptr);

  // Tells a stalled server from a slow call. While a restartable call is late, its server gets `probe`, which
  // a working server answers at once. If it does not, such calls restart on the first server that does, whose
  // index is then passed to `handle_restart`. If all are slow, no call is repeated.
  void StartProbing(
      Attempt probe, std::function<void(size_t)> handle_restart = [](size_t) {});

  // Tries each server at most once, with `timeout` for each, and moves on after Unavailable or
  // DeadlineExceeded. So the method must be safe to repeat. Fails promptly if all servers refuse connections.
  // Each restart begins that sequence again.
  template <typename Stub, typename Request, typename Response>
  absl::StatusOr<Response> Call(grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&, Response*),
                                const Request& request, Duration timeout, int max_restart_count = 0) {
    Response response;
    const auto attempt = [&](const auto& channel, grpc::ClientContext& context) {
      return (Stub(channel).*method)(&context, request, &response);
    };
    const absl::Status status = RunAttempts(timeout, attempt, max_restart_count);
    if (!status.ok()) return status;
    return response;
  }

  // The general form of Call, for streams.
  absl::Status RunAttempts(Duration timeout, const Attempt& attempt, int max_restart_count = 0);

  // Makes later calls start at the next server.
  void PreferNextServer();
  // Restarts at the server `index` the restartable calls that run on another.
  void MoveCallsToServer(size_t index);

  // Makes current and future calls return Cancelled.
  void CancelCalls();

 private:
  struct ActiveAttempt {
    size_t index = 0;
    bool is_restartable = false;
    bool must_restart = false;  // Guarded by mutex_ while the attempt runs.
    MonotonicTime start_time = std::chrono::steady_clock::now();
    grpc::ClientContext* context = nullptr;
  };

  // Returns the first of `candidates` that is connected, or that connects within `timeout`.
  std::optional<size_t> FindConnectedServer(const std::vector<size_t>& candidates, Duration timeout);
  std::vector<size_t> ListCandidates() const;
  absl::Status RunAttempt(ActiveAttempt& active, Duration timeout, const Attempt& attempt);
  absl::Status RunUncheckedAttempt(ActiveAttempt& active, Duration timeout, const Attempt& attempt);
  // Returns the server of a restartable attempt once that is late, or nullopt after a stop request.
  std::optional<size_t> WaitForLateAttempt(const std::stop_token& stop_token);
  bool ProbeServer(size_t index, const Attempt& probe);
  // Probes all servers until one answers, or no restartable attempt is left.
  void RestartOnResponsiveServer(const std::stop_token& stop_token, const Attempt& probe,
                                 const std::function<void(size_t)>& handle_restart);
  void RestartAttemptsIf(size_t index, absl::FunctionRef<bool(const ActiveAttempt&)> predicate);
  const ActiveAttempt* FindOldestRestartableAttempt() const;  // Requires mutex_.

  const std::vector<std::string> addresses_;
  const Role peer_role_;
  const std::string peer_name_;
  const ServerCheck check_server_;
  std::deque<ResolvingChannel> channels_;
  std::atomic<size_t> preferred_index_;
  std::atomic<bool> cancelled_ = false;
  std::mutex mutex_;
  std::condition_variable_any attempt_started_;
  std::list<ActiveAttempt*> active_attempts_;  // Oldest first. Guarded by mutex_.
  std::jthread probe_thread_;
};

}  // namespace sidewinder
