#include "cli/admin_client.h"

#include <fmt/format.h>
#include <grpc/support/log.h>

#include <random>

#include "base/status_macros.h"
#include "cli/cluster_selection.h"
#include "service/certificates.h"

namespace sidewinder {

absl::StatusOr<AdminClient> AdminClient::Open(const std::filesystem::path& config_path) {
  ConfigReader reader(config_path);
  const std::vector<std::string> controllers = reader.GetAddresses("controllers");
  const std::optional<TlsConfig> tls = ReadTlsConfig(reader);
  SW_RETURN_IF_ERROR(reader.Finish());
  if (tls) SW_RETURN_IF_ERROR(VerifyCredentials(*tls, std::nullopt));
  gpr_set_log_function([](gpr_log_func_args*) {});  // A failed call carries the same information.
  return AdminClient(std::make_unique<FailoverClient>(RpcTransport(tls), controllers, Role::kController));
}

absl::Status AdminClient::ConfirmRefusal(const std::string& volume, uint64_t request_id,
                                         absl::Status refusal) {
  pb::admin::CancelRequestRequest request;
  request.set_volume(volume);
  request.set_request_id(request_id);
  const absl::Status status = Call(&AdminStub::CancelRequest, request).status();
  if (!absl::IsAlreadyExists(status) && !IsOutcomeUnknown(status)) return refusal;
  return absl::UnavailableError(
      fmt::format("an earlier attempt of this command may have taken effect; the last one failed: {}",
                  std::string(refusal.message())));
}

std::function<absl::Status(const Arguments&)> BindAdminClient(
    std::function<absl::Status(const Arguments&, AdminClient&)> run) {
  return [run = std::move(run)](const Arguments& arguments) -> absl::Status {
    SW_ASSIGN_OR_RETURN(const std::filesystem::path config_path, SelectAdminConfig(arguments));
    SW_ASSIGN_OR_RETURN(AdminClient client, AdminClient::Open(config_path));
    return run(arguments, client);
  };
}

uint64_t GenerateRequestId() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

}  // namespace sidewinder
