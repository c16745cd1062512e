#include "dashboard/dashboard.h"

#include <httplib.h>
#include <openssl/crypto.h>

#include <map>
#include <nlohmann/json.hpp>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "absl/strings/numbers.h"
#include "base/status_macros.h"
#include "dashboard/page_files.h"
#include "service/address.h"
#include "service/files.h"
#include "service/message_json.h"

namespace sidewinder {
namespace {

namespace admin = pb::admin;

constexpr uint32_t kMaxVolumeCount = 100;
constexpr uint32_t kMaxEventCount = 50;
// A longer list shows its volumes' activity only if it is sorted by that, since each host has to be asked.
constexpr uint32_t kMaxQueriedVolumeCount = 1000;
constexpr size_t kMaxCachedSnapshotCount = 32;
constexpr Duration kMinCacheLifetime = 500ms;

// Only what the grid shows, since a fleet has thousands of disks.
Json SummarizeServer(const admin::Server& server) {
  Json disks = Json::array();
  for (const admin::Disk& disk : server.disks()) {
    const std::string state =
        server.state() != admin::Server::DOWN ? pb::DiskReport::State_Name(disk.report().state()) : "unknown";
    disks.push_back({{"index", disk.report().index()},
                     {"state", absl::AsciiStrToLower(state)},
                     {"replica_count", disk.replica_count()}});
  }
  return {{"name", server.name()},
          {"state", absl::AsciiStrToLower(admin::Server::State_Name(server.state()))},
          {"draining", server.draining()},
          {"replica_count", server.replica_count()},
          {"allocated_bytes", server.allocated_bytes()},
          {"disks", std::move(disks)}};
}

absl::StatusOr<std::optional<uint32_t>> ParseNumber(const httplib::Request& request,
                                                    const std::string& name) {
  const std::string text = request.get_param_value(name);
  if (text.empty()) return std::nullopt;
  uint32_t number = 0;
  if (!absl::SimpleAtoi(text, &number))
    return absl::InvalidArgumentError(name + "=" + text + " is not a non-negative integer");
  return number;
}

bool IsSortedByActivity(const admin::ListVolumesRequest& filter) {
  return filter.order() == admin::ListVolumesRequest::IOPS ||
         filter.order() == admin::ListVolumesRequest::BANDWIDTH ||
         filter.order() == admin::ListVolumesRequest::LATENCY;
}

// Without the parameter "state", selects the volumes that are not healthy.
absl::StatusOr<admin::ListVolumesRequest> ParseVolumeFilter(const httplib::Request& request) {
  admin::ListVolumesRequest filter;
  filter.set_order(admin::ListVolumesRequest::STATE);
  filter.set_limit(kMaxVolumeCount);
  filter.set_server(request.get_param_value("server"));
  filter.set_host(request.get_param_value("host"));
  filter.set_name_substring(request.get_param_value("search"));
  SW_ASSIGN_OR_RETURN(const auto disk, ParseNumber(request, "disk"));
  if (disk) filter.set_disk(*disk);
  SW_ASSIGN_OR_RETURN(const auto offset, ParseNumber(request, "offset"));
  filter.set_offset(offset.value_or(0));
  if (const std::string order_name = request.get_param_value("sort"); !order_name.empty()) {
    admin::ListVolumesRequest::Order order{};
    if (!admin::ListVolumesRequest::Order_Parse(absl::AsciiStrToUpper(order_name), &order))
      return absl::InvalidArgumentError("sort=" + order_name + " is not an order of volumes");
    filter.set_order(order);
  }
  admin::Volume::State state{};
  const std::string state_name = request.get_param_value("state");
  if (state_name.empty()) {
    for (const auto unhealthy_state :
         {admin::Volume::STALLED, admin::Volume::DEGRADED, admin::Volume::RESYNCING}) {
      filter.add_states(unhealthy_state);
    }
  } else if (admin::Volume::State_Parse(absl::AsciiStrToUpper(state_name), &state)) {
    filter.add_states(state);
  } else if (state_name != "all") {
    return absl::InvalidArgumentError("state=" + state_name + " is neither a volume state nor \"all\"");
  }
  return filter;
}

struct Snapshot {
  MonotonicTime time;
  absl::StatusOr<std::string> json;
};

// Viewers of one query share a recent snapshot, and together never make more than one admin call at a time.
class SnapshotCache {
 public:
  explicit SnapshotCache(DashboardSource source) : source_(std::move(source)) {}

  Snapshot GetSnapshot(const admin::ListVolumesRequest& filter, const std::string& volume_name) {
    const std::lock_guard lock(mutex_);
    const MonotonicTime start_time = std::chrono::steady_clock::now();
    const std::pair key(volume_name, filter.SerializeAsString());
    std::erase_if(entries_, [&](const auto& entry) { return entry.second.expiry_time <= start_time; });
    if (const auto entry = entries_.find(key); entry != entries_.end()) return entry->second.snapshot;
    Snapshot snapshot{start_time, BuildSnapshot(filter, volume_name)};
    // In a large fleet, this bounds an open page's cost to a quarter of the time.
    const MonotonicTime end_time = std::chrono::steady_clock::now();
    if (entries_.size() < kMaxCachedSnapshotCount)
      entries_[key] = {end_time + std::max(kMinCacheLifetime, 3 * (end_time - start_time)), snapshot};
    return snapshot;
  }

 private:
  struct Entry {
    MonotonicTime expiry_time;
    Snapshot snapshot;
  };

  absl::StatusOr<admin::ListVolumesReply> ListVolumes(const admin::ListVolumesRequest& filter) const {
    if (!IsSortedByActivity(filter)) {
      SW_ASSIGN_OR_RETURN(auto reply, source_.list_volumes(filter, /*asks_hosts=*/false));
      // The state is filtered only after the hosts have answered, so it does not bound their number.
      if (!filter.states().empty() || reply.match_count() == 0 ||
          reply.match_count() > kMaxQueriedVolumeCount)
        return reply;
    }
    auto reply = source_.list_volumes(filter, /*asks_hosts=*/true);
    if (absl::IsNotFound(reply.status())) return admin::ListVolumesReply();  // A name that is half typed.
    return reply;
  }

  // Returns an empty list for an unknown name.
  absl::StatusOr<admin::ListVolumesReply> ListOneVolume(const std::string& name) const {
    admin::ListVolumesReply reply;
    absl::StatusOr<admin::Volume> volume = source_.get_volume(name);
    if (absl::IsNotFound(volume.status())) return reply;
    SW_ASSIGN_OR_RETURN(*reply.add_volumes(), std::move(volume));
    return reply;
  }

  absl::StatusOr<std::string> BuildSnapshot(const admin::ListVolumesRequest& filter,
                                            const std::string& volume_name) const {
    admin::ListEventsRequest event_filter;
    event_filter.set_limit(kMaxEventCount);
    event_filter.set_volume(volume_name);
    // The status comes first, because it brings the cache behind the lists up to date.
    SW_ASSIGN_OR_RETURN(const auto status, source_.get_status());
    SW_ASSIGN_OR_RETURN(const auto servers, source_.list_servers({}));
    SW_ASSIGN_OR_RETURN(const auto volumes,
                        volume_name.empty() ? ListVolumes(filter) : ListOneVolume(volume_name));
    Json snapshot = ConvertMessageToJson(volumes);
    snapshot["page_size"] = kMaxVolumeCount;
    snapshot["status"] = ConvertMessageToJson(status);
    // The rest of the page stays useful while etcd, which holds the events, is down.
    const auto events = source_.list_events(event_filter);
    snapshot["events"] = events.ok() ? ConvertMessageToJson(*events)["events"] : Json();
    Json& server_summaries = snapshot["servers"] = Json::array();
    for (const admin::Server& server : servers.servers()) server_summaries.push_back(SummarizeServer(server));
    return SerializeJson(snapshot);
  }

  const DashboardSource source_;
  std::mutex mutex_;
  std::map<std::pair<std::string, std::string>, Entry> entries_;  // By volume name and filter.
};

absl::Status ServeSnapshot(SnapshotCache& cache, const httplib::Request& request,
                           httplib::Response& response) {
  SW_ASSIGN_OR_RETURN(const admin::ListVolumesRequest filter, ParseVolumeFilter(request));
  const Snapshot snapshot = cache.GetSnapshot(filter, request.get_param_value("volume"));
  SW_RETURN_IF_ERROR(snapshot.json.status());
  response.set_header("Age", std::to_string((std::chrono::steady_clock::now() - snapshot.time) / 1s));
  response.set_content(*snapshot.json, "application/json; charset=utf-8");
  return absl::OkStatus();
}

// Checking the Host header keeps other web sites from reading the page through DNS rebinding.
bool HasLoopbackHost(const httplib::Request& request) {
  const std::string host = request.get_header_value("Host");
  const bool has_port = !host.ends_with(']') && host.find(':') != std::string::npos;
  const absl::StatusOr<HostPort> address = ParseHostPort(has_port ? host : host + ":80");
  return address.ok() && address->IsLoopback();
}

bool HasCredentials(const httplib::Request& request, const std::string& credentials) {
  const std::string expected = "Basic " + absl::Base64Escape(credentials);
  const std::string actual = request.get_header_value("Authorization");
  return actual.size() == expected.size() &&
         CRYPTO_memcmp(actual.data(), expected.data(), actual.size()) == 0;
}

httplib::Server::HandlerResponse RejectUnauthorized(const std::string& credentials,
                                                    const httplib::Request& request,
                                                    httplib::Response& response) {
  if (credentials.empty() ? HasLoopbackHost(request) : HasCredentials(request, credentials)) {
    return httplib::Server::HandlerResponse::Unhandled;
  }
  response.status = credentials.empty() ? 403 : 401;
  if (!credentials.empty()) response.set_header("WWW-Authenticate", "Basic realm=\"Sidewinder\"");
  return httplib::Server::HandlerResponse::Handled;
}

}  // namespace

DashboardConfig ReadDashboardConfig(ConfigReader& reader) {
  const std::string credentials_key = "dashboard_credentials_file";
  DashboardConfig config{.address = reader.GetAddress("dashboard_address", "")};
  if (!reader.HasKey(credentials_key)) {
    if (const auto address = ParseHostPort(config.address); address.ok() && !address->IsLoopback()) {
      reader.RejectValue("dashboard_address",
                         "must be a loopback address unless " + credentials_key + " is set");
    }
    return config;
  }
  const absl::StatusOr<std::string> content = ReadFile(reader.GetPath(credentials_key));
  if (!content.ok()) reader.RejectValue(credentials_key, std::string(content.status().message()));
  config.credentials = content.value_or("");
  absl::StripAsciiWhitespace(&config.credentials);
  const size_t separator = config.credentials.find(':');
  if (separator == std::string::npos || separator + 1 == config.credentials.size() ||
      config.credentials.find('\n') != std::string::npos) {
    reader.RejectValue(credentials_key, "must name a file with the single line USER:PASSWORD");
  }
  return config;
}

absl::StatusOr<std::unique_ptr<HttpServer>> StartDashboard(const DashboardConfig& config,
                                                           DashboardSource source) {
  if (config.address.empty()) return std::unique_ptr<HttpServer>();
  auto server = std::make_unique<httplib::Server>();
  server->set_default_headers(
      {{"Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'"},
       {"X-Content-Type-Options", "nosniff"},
       {"Cache-Control", "no-store"}});
  server->set_pre_routing_handler(std::bind_front(RejectUnauthorized, config.credentials));
  const auto add_file = [&](const std::string& path, const char* content, const std::string& media_type) {
    server->Get(path, [=](const httplib::Request&, httplib::Response& response) {
      response.set_content(content, media_type + "; charset=utf-8");
    });
  };
  add_file("/", kPageHtml, "text/html");
  add_file("/page\\.css", kPageCss, "text/css");
  add_file("/page\\.js", kPageJavaScript, "text/javascript");
  server->Get("/snapshot", [cache = std::make_shared<SnapshotCache>(std::move(source))](
                               const httplib::Request& request, httplib::Response& response) {
    const absl::Status status = ServeSnapshot(*cache, request, response);
    if (status.ok()) return;
    response.status = absl::IsInvalidArgument(status) ? 400 : 503;
    response.set_content(std::string(status.message()), "text/plain; charset=utf-8");
  });
  return HttpServer::Start(std::move(server), config.address, /*thread_count=*/4);
}

}  // namespace sidewinder
