#pragma once

#include <filesystem>
#include <memory>

#include "cli/command.h"
#include "proto/admin.grpc.pb.h"
#include "service/failover_client.h"

namespace sidewinder {

using AdminStub = pb::admin::AdminService::Stub;

// Per controller. A controller answers within this time even if etcd or a node does not.
inline constexpr Duration kAdminTimeout = 30s;

class AdminClient {
 public:
  // Reads a client configuration; see packaging/examples/admin.toml.
  static absl::StatusOr<AdminClient> Open(const std::filesystem::path& config_path);

  template <typename Request, typename Response>
  absl::StatusOr<Response> Call(grpc::Status (AdminStub::*method)(grpc::ClientContext*, const Request&,
                                                                  Response*),
                                const std::type_identity_t<Request>& request,
                                Duration timeout = kAdminTimeout) {
    return controllers_->Call(method, request, timeout);
  }

  void CancelCalls() { controllers_->CancelCalls(); }

 private:
  explicit AdminClient(std::unique_ptr<FailoverClient> controllers) : controllers_(std::move(controllers)) {}

  std::unique_ptr<FailoverClient> controllers_;
};

// Adapts `run` to Command::run: opens the client that --cluster, --config or the environment selects.
std::function<absl::Status(const Arguments&)> BindAdminClient(
    std::function<absl::Status(const Arguments&, AdminClient&)> run);

// Returns a random non-zero value for the `request_id` of one command.
uint64_t GenerateRequestId();

}  // namespace sidewinder
