#include "dashboard/dashboard.h"

#include <httplib.h>
#include <openssl/crypto.h>

#include <nlohmann/json.hpp>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "absl/strings/numbers.h"
#include "absl/strings/strip.h"
#include "base/status_macros.h"
#include "dashboard/page_files.h"
#include "dashboard/response_cache.h"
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
constexpr size_t kThreadCount = 16;  // Each viewer that waits for a slow list occupies one.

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

absl::StatusOr<std::string> BuildVolumeList(const DashboardSource& source,
                                            const admin::ListVolumesRequest& filter) {
  absl::StatusOr<admin::ListVolumesReply> reply = source.list_volumes(filter, IsSortedByActivity(filter));
  // The state is filtered only after the hosts have answered, so it does not bound their number.
  if (reply.ok() && !IsSortedByActivity(filter) && filter.states().empty() && reply->match_count() > 0 &&
      reply->match_count() <= kMaxQueriedVolumeCount) {
    reply = source.list_volumes(filter, /*asks_hosts=*/true);
  }
  if (absl::IsNotFound(reply.status())) reply = admin::ListVolumesReply();  // A name that is half typed.
  SW_RETURN_IF_ERROR(reply.status());
  Json list = ConvertMessageToJson(*reply);
  list["page_size"] = kMaxVolumeCount;
  return SerializeJson(list);
}

// Everything but the volume list. A `volume_name` selects the events, and adds that volume if it exists.
absl::StatusOr<std::string> BuildSnapshot(const DashboardSource& source, const std::string& volume_name) {
  // The status comes first, because it brings the cache behind the lists up to date.
  SW_ASSIGN_OR_RETURN(const auto status, source.get_status());
  SW_ASSIGN_OR_RETURN(const auto servers, source.list_servers({}));
  Json snapshot = {{"status", ConvertMessageToJson(status)}, {"servers", Json::array()}};
  for (const admin::Server& server : servers.servers())
    snapshot["servers"].push_back(SummarizeServer(server));
  if (!volume_name.empty()) {
    const absl::StatusOr<admin::Volume> volume = source.get_volume(volume_name);
    if (!volume.ok() && !absl::IsNotFound(volume.status()) && !absl::IsInvalidArgument(volume.status()))
      return volume.status();
    if (volume.ok()) snapshot["volume"] = ConvertMessageToJson(*volume);
    for (const admin::Snapshot& entry :
         volume.ok() ? source.list_snapshots(volume_name) : std::vector<admin::Snapshot>())
      snapshot["volume"]["snapshots"].push_back(ConvertMessageToJson(entry));
  }
  admin::ListEventsRequest event_filter;
  event_filter.set_limit(kMaxEventCount);
  event_filter.set_volume(volume_name);
  // The rest of the page stays useful while etcd, which holds the events, is down.
  const auto events = source.list_events(event_filter);
  snapshot["events"] = events.ok() ? ConvertMessageToJson(*events)["events"] : Json();
  return SerializeJson(snapshot);
}

// A list that asks every host of a large fleet takes seconds. It has a cache of its own, so that it delays
// neither the other lists nor the health.
class QueryHandler {
 public:
  explicit QueryHandler(DashboardSource source) : source_(std::move(source)) {}

  void ServeSnapshot(const httplib::Request& request, httplib::Response& response) {
    const std::string name = request.get_param_value("volume");
    source_.wait_for_start();
    SendResponse(snapshots_.GetResponse(name, [&] { return BuildSnapshot(source_, name); }), response);
  }

  void ServeVolumeList(const httplib::Request& request, httplib::Response& response) {
    const absl::StatusOr<admin::ListVolumesRequest> filter = ParseVolumeFilter(request);
    if (!filter.ok()) return SendResponse({.json = filter.status()}, response);
    source_.wait_for_start();
    const bool asks_all_hosts =
        IsSortedByActivity(*filter) && filter->host().empty() && filter->server().empty();
    ResponseCache& cache = asks_all_hosts ? fleet_activity_lists_ : other_lists_;
    SendResponse(
        cache.GetResponse(filter->SerializeAsString(), [&] { return BuildVolumeList(source_, *filter); }),
        response);
  }

 private:
  static void SendResponse(const ResponseCache::Response& cached, httplib::Response& response) {
    if (!cached.json.ok()) {
      response.status = absl::IsInvalidArgument(cached.json.status()) ? 400 : 503;
      return response.set_content(std::string(cached.json.status().message()), "text/plain; charset=utf-8");
    }
    response.set_header("Age", std::to_string((std::chrono::steady_clock::now() - cached.time) / 1s));
    response.set_content(*cached.json, "application/json; charset=utf-8");
  }

  const DashboardSource source_;
  ResponseCache snapshots_;
  ResponseCache fleet_activity_lists_;
  ResponseCache other_lists_;
};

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
  const std::string text = content.value_or("");
  config.credentials = std::string(absl::StripPrefix(text, "\xef\xbb\xbf"));  // The byte order mark of UTF-8.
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
  auto server = CreateHttpRouter();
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
  const auto handler = std::make_shared<QueryHandler>(std::move(source));
  server->Get("/snapshot", std::bind_front(&QueryHandler::ServeSnapshot, handler));
  server->Get("/volumes", std::bind_front(&QueryHandler::ServeVolumeList, handler));
  return HttpServer::Start(std::move(server), config.address, kThreadCount);
}

}  // namespace sidewinder
