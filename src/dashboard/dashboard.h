#pragma once

#include <functional>

#include "proto/snapshot_admin.pb.h"
#include "service/config_reader.h"
#include "service/http_server.h"

// The controller's read-only web page.
namespace sidewinder {

struct DashboardConfig {
  // Serves the web page. It is empty by default because the page uses plain HTTP. Set it to a loopback
  // address on the controllers that operators reach through a tunnel or a TLS proxy. See
  // journal/local-cluster.md.
  std::string address;
  std::string credentials;  // USER:PASSWORD for HTTP basic authentication. Empty only on a loopback address.
};

// The admin calls that the page needs. They run concurrently on the dashboard's threads, and may block.
// The lists may come from a cache, so their `refreshed` fields are ignored.
struct DashboardSource {
  std::function<absl::StatusOr<pb::admin::ClusterStatus>()> get_status;
  std::function<absl::StatusOr<pb::admin::ListServersReply>(const pb::admin::ListServersRequest&)>
      list_servers;
  // Without `asks_hosts`, the volumes have no `activity`.
  std::function<absl::StatusOr<pb::admin::ListVolumesReply>(const pb::admin::ListVolumesRequest&,
                                                            bool asks_hosts)>
      list_volumes;
  std::function<absl::StatusOr<pb::admin::ListEventsReply>(const pb::admin::ListEventsRequest&)> list_events;
  std::function<absl::StatusOr<pb::admin::Volume>(const std::string& name)> get_volume;
  std::function<std::vector<pb::admin::Snapshot>(const std::string& volume)> list_snapshots =
      [](const std::string&) { return std::vector<pb::admin::Snapshot>(); };
  // Blocks while the controller starts. That is no cost of a query, so it does not lengthen its caching.
  std::function<void()> wait_for_start = [] {};
};

// Reads "dashboard_address" and "dashboard_credentials_file".
DashboardConfig ReadDashboardConfig(ConfigReader& reader);

// Returns null if config.address is empty. Calls `source` only while the page is viewed.
absl::StatusOr<std::unique_ptr<HttpServer>> StartDashboard(const DashboardConfig& config,
                                                           DashboardSource source);

}  // namespace sidewinder
