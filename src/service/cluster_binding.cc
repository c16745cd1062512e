#include "service/cluster_binding.h"

#include <grpcpp/client_context.h>
#include <grpcpp/server_context.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "absl/strings/numbers.h"
#include "base/status_macros.h"
#include "service/counter_file.h"

namespace sidewinder {
namespace {

constexpr char kClusterIdMetadataKey[] = "sidewinder-cluster-id";
constexpr Duration kBindingTimeout = 1s;
constexpr Duration kBindingPollInterval = 2ms;

std::mutex binding_trigger_mutex;
WakeupSignal* binding_trigger = nullptr;

void SetBindingTrigger(WakeupSignal* trigger) {
  const std::lock_guard lock(binding_trigger_mutex);
  binding_trigger = trigger;
}

void WaitUntilBound() {
  const MonotonicTime deadline = MonotonicTime::clock::now() + kBindingTimeout;
  while (GetClusterId() == 0 && MonotonicTime::clock::now() < deadline) {
    if (const std::lock_guard lock(binding_trigger_mutex); binding_trigger != nullptr)
      binding_trigger->Notify();
    std::this_thread::sleep_for(kBindingPollInterval);
  }
}

}  // namespace

void AddCallerClusterId(grpc::ClientContext& context, ClusterId cluster_id) {
  context.AddMetadata(kClusterIdMetadataKey, std::to_string(cluster_id));
}

std::optional<ClusterId> GetCallerClusterId(const grpc::ServerContextBase& context) {
  const auto entry = context.client_metadata().find(kClusterIdMetadataKey);
  if (entry == context.client_metadata().end()) return std::nullopt;
  ClusterId cluster_id = 0;
  return absl::SimpleAtoi({entry->second.data(), entry->second.size()}, &cluster_id) ? cluster_id : 0;
}

ClusterBinding::ClusterBinding(const std::filesystem::path& run_directory, WakeupSignal& heartbeat_trigger)
    : path_(run_directory / "cluster.id") {
  BindClusterId(LoadCounterFile(path_).value_or(0));
  SetBindingTrigger(&heartbeat_trigger);
}

ClusterBinding::~ClusterBinding() { SetBindingTrigger(nullptr); }

absl::Status ClusterBinding::AcceptReply(ClusterId cluster_id) {
  if (!BindClusterId(cluster_id))
    return absl::UnavailableError(DescribeClusterMismatch("the controller", cluster_id, "this node"));
  if (cluster_id == 0 || std::exchange(is_stored_, true)) return absl::OkStatus();
  spdlog::info("this node has cluster_id={}", FormatClusterId(cluster_id));
  if (const absl::Status status = StoreCounterFile(path_, cluster_id); !status.ok())
    spdlog::error("run_directory is not writable, so a restart may need a controller: {}", status.ToString());
  return absl::OkStatus();
}

absl::Status RequireOwnController(const grpc::ServerContextBase& context) {
  SW_RETURN_IF_ERROR(RequireRole(context, {Role::kController}));
  const std::optional<ClusterId> caller_id = GetCallerClusterId(context);
  if (caller_id.value_or(0) != 0) WaitUntilBound();
  if (!caller_id || caller_id == GetClusterId()) return absl::OkStatus();
  return absl::UnavailableError(
      DescribeClusterMismatch("the controller", *caller_id, "the node at its address"));
}

}  // namespace sidewinder
