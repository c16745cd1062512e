#include "cli/volume_output.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "absl/strings/ascii.h"
#include "base/units.h"
#include "cli/output.h"
#include "protocol/messages.h"
#include "service/parallel.h"

namespace sidewinder {
namespace {

using pb::admin::Endpoint;
using pb::admin::Replica;
using pb::admin::Volume;

// One volume at a time: a JSON tree of a whole fleet would take hundreds of megabytes. The conversion takes
// most of a list's time in the client, so it runs on several threads.
absl::Status PrintVolumesAsJson(const pb::admin::ListVolumesReply& reply) {
  constexpr size_t kMaxThreadCount = 8;
  std::vector<std::string> lines(reply.volumes_size());
  RunInParallel(lines.size(), std::min<size_t>(kMaxThreadCount, std::thread::hardware_concurrency()),
                [&](size_t index) {
                  const Volume& volume = reply.volumes(index);
                  lines[index] = SerializeJson(ConvertVolumeToJson(volume, volume.attachment()));
                });
  fmt::print("[");
  for (const char* separator = "\n"; const std::string& line : lines)
    fmt::print("{}{}", std::exchange(separator, ",\n"), line);
  return PrintLine("]");
}

std::vector<std::string> ListReplicaFlags(const Replica& replica) {
  std::vector<std::string> flags;
  if (replica.retiring()) flags.emplace_back("retiring");
  if (replica.missing()) flags.emplace_back("missing");
  if (replica.rolled_back()) flags.emplace_back("rolled_back");
  if (replica.lost()) flags.emplace_back("lost");
  if (replica.unconfirmed()) flags.emplace_back("unconfirmed");
  if (replica.unavailable()) flags.emplace_back("unavailable");
  return flags;
}

std::string FormatVolumeState(const Arguments& arguments, const Volume& volume) {
  return FormatState(arguments, Volume::State_Name(volume.state())) +
         (volume.refreshed() ? "" : " (not refreshed)");
}

std::string FormatMicroseconds(uint64_t microseconds) {
  return microseconds == 0 ? "-" : FormatDuration(microseconds * 1us);
}

std::vector<TableRow> FormatActivityRows(const pb::VolumeActivity& activity) {
  std::vector<TableRow> rows = {
      {"reads:",
       fmt::format("{} IOPS, {}", activity.read_iops(), FormatRate(activity.read_bytes_per_second()))},
      {"writes:",
       fmt::format("{} IOPS, {}", activity.write_iops(), FormatRate(activity.write_bytes_per_second()))},
      {"latency:",
       activity.p99_latency_microseconds() == 0
           ? "-"
           : fmt::format("mean {}, p99 <= {}", FormatMicroseconds(activity.mean_latency_microseconds()),
                         FormatMicroseconds(activity.p99_latency_microseconds()))},
      {"queue time:", FormatMicroseconds(activity.mean_queue_microseconds())},
      {"oldest request:", FormatMicroseconds(activity.oldest_wait_microseconds())}};
  if (activity.throttled_iops() > 0)
    rows.push_back({"throttled:", fmt::format("{} IOPS", activity.throttled_iops())});
  return rows;
}

TableRow FormatActivityCells(const Volume& volume) {
  if (!volume.has_activity()) return {"-", "-", "-", "-", "-"};
  const pb::VolumeActivity& activity = volume.activity();
  return {std::to_string(activity.read_iops() + activity.write_iops()),
          FormatRate(activity.read_bytes_per_second() + activity.write_bytes_per_second()),
          FormatMicroseconds(activity.mean_latency_microseconds()),
          FormatMicroseconds(activity.mean_queue_microseconds()),
          FormatMicroseconds(activity.oldest_wait_microseconds())};
}

std::string FormatReplicaTable(const Arguments& arguments, const Volume& volume) {
  std::vector<TableRow> rows = {{"SERVER", "DISK", "STATE", "RESYNC", "FLAGS"}};
  for (const Replica& replica : volume.replicas()) {
    const std::string resync =
        fmt::format("{} copied, {} remaining", FormatSize(replica.resync_copied_bytes()),
                    FormatSize(replica.resync_remaining_bytes()));
    rows.push_back({replica.server(), std::to_string(replica.disk()),
                    FormatState(arguments, Replica::State_Name(replica.state())),
                    replica.state() == Replica::IN_SYNC ? "-" : resync,
                    FormatOptionalText(fmt::format("{}", fmt::join(ListReplicaFlags(replica), ",")))});
  }
  return FormatTable(rows);
}

}  // namespace

Json ConvertVolumeToJson(const Volume& volume, const Endpoint& endpoint) {
  Json document = ConvertMessageToJson(volume);
  document["host"] = endpoint.host().empty() ? Json() : Json(endpoint.host());
  document["nbd_uri"] = endpoint.nbd_uri().empty() ? Json() : Json(endpoint.nbd_uri());
  document["device_path"] = endpoint.device_path().empty() ? Json() : Json(endpoint.device_path());
  return document;
}

uint64_t SumResyncRemainingBytes(const Volume& volume) {
  uint64_t byte_count = 0;
  for (const Replica& replica : volume.replicas()) byte_count += replica.resync_remaining_bytes();
  return byte_count;
}

std::string FormatReplicas(const Volume& volume) {
  std::vector<std::string> items;
  for (const Replica& replica : volume.replicas()) {
    std::vector<std::string> flags = ListReplicaFlags(replica);
    if (replica.state() != Replica::IN_SYNC) {
      flags.insert(flags.begin(), absl::AsciiStrToLower(Replica::State_Name(replica.state())));
    }
    items.push_back(fmt::format("{}/{}", replica.server(), replica.disk()));
    if (!flags.empty()) items.back() += fmt::format("({})", fmt::join(flags, ","));
  }
  return fmt::format("{}", fmt::join(items, " "));
}

std::string FormatVolumeDetails(const Arguments& arguments, const Volume& volume) {
  std::vector<TableRow> rows = {{"name:", volume.name()},
                                {"size:", FormatSize(volume.size_bytes())},
                                {"state:", FormatVolumeState(arguments, volume)},
                                {"replicas:", std::to_string(volume.replica_count())},
                                {"ejections:", std::to_string(volume.ejection_count())},
                                {"host:", FormatOptionalText(volume.attachment().host())}};
  const auto add_row_if = [&](bool condition, const std::string& label, const std::string& value) {
    if (condition) rows.push_back({label, value});
  };
  add_row_if(!volume.fencing().empty(), "fencing:",
             volume.fencing() == volume.effective_fencing()
                 ? volume.fencing()
                 : fmt::format("{} requested, {} in effect", volume.fencing(), volume.effective_fencing()));
  add_row_if(!volume.wait_reason().empty(), "waiting:", volume.wait_reason());
  if (volume.has_activity())
    std::ranges::copy(FormatActivityRows(volume.activity()), std::back_inserter(rows));
  add_row_if(volume.has_attachment(), "NBD URI:", volume.attachment().nbd_uri());
  add_row_if(volume.has_attachment(), "vhost-user:", volume.attachment().vhost_user_socket_path());
  add_row_if(!volume.attachment().device_path().empty(), "block device:", volume.attachment().device_path());
  add_row_if(!volume.attachment().device_error().empty(),
             "device error:", volume.attachment().device_error());
  add_row_if(!volume.refused_process_ids().empty(),
             "refused PIDs:", fmt::format("{}", fmt::join(volume.refused_process_ids(), " ")));
  add_row_if(volume.has_standby(), "standby host:", volume.standby().host());
  add_row_if(!volume.standby_refused_process_ids().empty(), "standby refused PIDs:",
             fmt::format("{}", fmt::join(volume.standby_refused_process_ids(), " ")));
  add_row_if(!volume.repair_host().empty(), "repair host:", volume.repair_host());
  add_row_if(
      volume.snapshot_count() > 0, "snapshots:",
      fmt::format("{}, with {} per replica", volume.snapshot_count(), FormatSize(volume.snapshot_bytes())));
  add_row_if(!volume.revert_snapshot().empty(), "reverting to:", volume.revert_snapshot());
  add_row_if(!volume.revert_error().empty(), "revert failed:", volume.revert_error());
  add_row_if(volume.iops_limit() > 0, "IOPS limit:", std::to_string(volume.iops_limit()));
  add_row_if(volume.bytes_per_second_limit() > 0,
             "bandwidth limit:", FormatRate(volume.bytes_per_second_limit()));
  add_row_if(volume.unreconciled_bytes() > 0, "unreconciled:", FormatSize(volume.unreconciled_bytes()));
  add_row_if(volume.scrub_remaining_bytes() > 0,
             "scrub remaining:", FormatSize(volume.scrub_remaining_bytes()));
  add_row_if(volume.unreadable().total_bytes() > 0, "unreadable:", DescribeRanges(volume.unreadable()));
  add_row_if(volume.mismatched().total_bytes() > 0, "mismatched:", DescribeRanges(volume.mismatched()));
  add_row_if(volume.has_last_scrub(), "last scrub:",
             fmt::format("{}, {} mismatched", FormatUnixTime(volume.last_scrub().unix_milliseconds() * 1ms),
                         FormatSize(volume.last_scrub().mismatch_bytes())));
  return FormatTable(rows) + "\n\n" + FormatReplicaTable(arguments, volume);
}

absl::Status PrintVolume(const Arguments& arguments, const Volume& volume, const std::string& text) {
  if (arguments.IsGiven("--json")) return PrintJson(ConvertVolumeToJson(volume, volume.attachment()));
  return PrintLine(text);
}

absl::Status PrintVolumeList(const Arguments& arguments, const pb::admin::ListVolumesReply& reply) {
  if (arguments.IsGiven("--json")) return PrintVolumesAsJson(reply);
  std::vector<TableRow> rows = {{"NAME", "SIZE", "STATE", "HOST", "EJECTIONS", "TO RESYNC", "IOPS",
                                 "BANDWIDTH", "LATENCY", "QUEUE", "OLDEST", "REPLICAS"}};
  for (const Volume& volume : reply.volumes()) {
    const uint64_t remaining_bytes = SumResyncRemainingBytes(volume);
    rows.push_back({volume.name(), FormatSize(volume.size_bytes()), FormatVolumeState(arguments, volume),
                    FormatOptionalText(volume.attachment().host()), std::to_string(volume.ejection_count()),
                    remaining_bytes == 0 ? "-" : FormatSize(remaining_bytes)});
    std::ranges::copy(FormatActivityCells(volume), std::back_inserter(rows.back()));
    rows.back().push_back(FormatReplicas(volume));
  }
  std::string text = FormatTable(rows);
  if (reply.match_count() > static_cast<uint32_t>(reply.volumes_size())) {
    text += fmt::format("\n({} of {} volumes)", reply.volumes_size(), reply.match_count());
  }
  return PrintLine(text);
}

}  // namespace sidewinder
