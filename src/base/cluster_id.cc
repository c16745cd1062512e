#include "base/cluster_id.h"

#include <fmt/format.h>

#include <atomic>

#include "absl/strings/match.h"

namespace sidewinder {
namespace {

std::atomic<ClusterId> process_cluster_id = 0;

}  // namespace

ClusterId GetClusterId() { return process_cluster_id; }

bool BindClusterId(ClusterId cluster_id) {
  ClusterId unbound_id = 0;
  process_cluster_id.compare_exchange_strong(unbound_id, cluster_id);
  return !IsForeignCluster(cluster_id);
}

bool IsForeignCluster(ClusterId cluster_id) {
  const ClusterId own_id = GetClusterId();
  return cluster_id != 0 && own_id != 0 && cluster_id != own_id;
}

std::string FormatClusterId(ClusterId cluster_id) {
  return cluster_id == 0 ? "none" : fmt::format("{:016x}", cluster_id);
}

std::string DescribeClusterMismatch(const std::string& subject, ClusterId cluster_id,
                                    const std::string& owner) {
  return fmt::format("{} has cluster_id={}, but {} has cluster_id={}", subject, FormatClusterId(cluster_id),
                     owner, FormatClusterId(GetClusterId()));
}

bool IsClusterMismatch(const absl::Status& status) {
  return absl::StrContains(status.message(), " has cluster_id=");
}

}  // namespace sidewinder
