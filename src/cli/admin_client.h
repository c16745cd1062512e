#pragma once

#include <filesystem>
#include <memory>

#include "cli/command.h"
#include "proto/admin.grpc.pb.h"
#include "service/call_outcome.h"
#include "service/failover_client.h"

namespace sidewinder {

using AdminStub = pb::admin::AdminService::Stub;

// Per controller. A controller answers within this time even if etcd or a node does not.
inline constexpr Duration kAdminTimeout = 30s;

// Returns a random non-zero value for the `request_id` of one command.
uint64_t GenerateRequestId();

class AdminClient {
 public:
  // Reads a client configuration; see packaging/examples/admin.toml.
  static absl::StatusOr<AdminClient> Open(const std::filesystem::path& config_path);

  // Gives a request without a `request_id` one, which all of its attempts share.
  template <typename Stub, typename Request, typename Response>
  absl::StatusOr<Response> Call(grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&, Response*),
                                std::type_identity_t<Request> request, Duration timeout = kAdminTimeout) {
    if constexpr (requires { request.request_id(); }) {
      if (request.request_id() == 0) request.set_request_id(GenerateRequestId());
    }
    Response response;
    int attempt_count = 0;
    absl::Status status =
        controllers_->RunAttempts(timeout, [&](const auto& channel, grpc::ClientContext& context) {
          ++attempt_count;
          return (Stub(channel).*method)(&context, request, &response);
        });
    if (status.ok()) return response;
    if (absl::IsUnimplemented(status) && status.message().empty()) {  // gRPC's reply to an unknown method.
      status = absl::UnimplementedError(
          "the controller runs an earlier release that lacks this command; upgrade every controller first");
    }
    if constexpr (requires {
                    request.request_id();
                    request.name();
                  }) {
      if (attempt_count > 1 && !IsOutcomeUnknown(status))
        return ConfirmRefusal(request.name(), request.request_id(), status);
    } else if constexpr (requires {
                           request.request_id();
                           request.volumes(0);
                         }) {
      // One transaction changes all volumes, so the cancellation on one of them stops it.
      if (attempt_count > 1 && !IsOutcomeUnknown(status) && !request.volumes().empty())
        return ConfirmRefusal(request.volumes(0), request.request_id(), status);
    }
    return status;
  }

  void CancelCalls() { controllers_->CancelCalls(); }

 private:
  explicit AdminClient(std::unique_ptr<FailoverClient> controllers) : controllers_(std::move(controllers)) {}

  // Returns `refusal` once no earlier attempt of the request can take effect, and otherwise Unavailable.
  absl::Status ConfirmRefusal(const std::string& volume, uint64_t request_id, absl::Status refusal);

  std::unique_ptr<FailoverClient> controllers_;
};

// Adapts `run` to Command::run: opens the client that --cluster, --config or the environment selects.
std::function<absl::Status(const Arguments&)> BindAdminClient(
    std::function<absl::Status(const Arguments&, AdminClient&)> run);

}  // namespace sidewinder
