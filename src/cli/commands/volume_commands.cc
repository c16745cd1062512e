#include <fmt/format.h>

#include <algorithm>
#include <future>

#include "absl/strings/ascii.h"
#include "base/status_macros.h"
#include "base/units.h"
#include "cli/admin_client.h"
#include "cli/attachment_output.h"
#include "cli/commands/commands.h"
#include "cli/commands/snapshot_commands.h"
#include "cli/output.h"
#include "cli/progress.h"
#include "cli/volume_output.h"
#include "policy/serial_assignment.h"
#include "proto/snapshot_admin.grpc.pb.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

namespace admin = pb::admin;
using admin::Volume;
using enum ValueType;

// For calls that read a whole volume.
constexpr Duration kBulkTimeout = 7 * 24h;

template <typename Request>
Request MakeRequest(const Arguments& arguments) {
  Request request;
  request.set_name(arguments.GetText("NAME"));
  return request;
}

absl::StatusOr<Volume> FetchVolume(const Arguments& arguments, AdminClient& client) {
  return client.Call(&AdminStub::GetVolume, MakeRequest<admin::VolumeRequest>(arguments));
}

// A controller of an earlier release would ignore the fields `fencing` and `disk_serial`.
absl::Status CheckControllerRelease(AdminClient& client) {
  const absl::Status status =
      client.Call(&AdminStub::SetVolumeFencing, admin::SetVolumeFencingRequest()).status();
  return absl::IsInvalidArgument(status) ? absl::OkStatus() : status;
}

absl::Status CreateVolume(const Arguments& arguments, AdminClient& client) {
  if (arguments.IsGiven("--from-snapshot") || arguments.IsGiven("--from-volume"))
    return RunVolumeClone(arguments, client);
  auto request = MakeRequest<admin::CreateVolumeRequest>(arguments);
  request.set_size_bytes(arguments.GetBytes("--size"));
  for (const std::string& server : arguments.GetCommaSeparated("--servers")) request.add_servers(server);
  if (arguments.IsGiven("--serial")) {
    request.set_disk_serial(arguments.GetText("--serial"));
    SW_RETURN_IF_ERROR(ValidateDiskSerial(request.disk_serial()));
  }
  if (arguments.IsGiven("--replicas")) request.set_replica_count(arguments.GetInteger("--replicas"));
  request.set_fencing(arguments.GetText("--fencing"));
  if (request.fencing() == "quorum" || !request.disk_serial().empty())
    SW_RETURN_IF_ERROR(CheckControllerRelease(client));
  SW_ASSIGN_OR_RETURN(const Volume volume, client.Call(&AdminStub::CreateVolume, request));
  if (std::cmp_less(volume.replicas_size(), request.replica_count())) {
    return absl::FailedPreconditionError(
        fmt::format("volume {0} was created with two replicas, because the controller runs a release before "
                    "3.0.0; upgrade the controllers, then run `sidewinder volume replicas {0} 3`",
                    volume.name()));
  }
  if (!request.disk_serial().empty() && volume.disk_serial() != request.disk_serial()) {
    return absl::FailedPreconditionError(
        fmt::format("volume {} was created without its serial by a controller of a release before 3.0.0; "
                    "delete it, and upgrade the controllers",
                    volume.name()));
  }
  return PrintVolume(arguments, volume,
                     fmt::format("Created volume {} of {} on {}.", volume.name(),
                                 FormatSize(volume.size_bytes()), FormatReplicas(volume)));
}

absl::Status AttachVolume(const Arguments& arguments, AdminClient& client) {
  SW_ASSIGN_OR_RETURN(const Hypervisor hypervisor, ReadHypervisor(arguments));
  auto request = MakeRequest<admin::AttachVolumeRequest>(arguments);
  request.set_host(arguments.GetText("--host"));
  request.set_takeover(arguments.IsGiven("--takeover"));
  request.set_standby(arguments.IsGiven("--standby"));
  request.set_maps_device(arguments.GetText("--frontend") == "kernel-nbd");
  SW_ASSIGN_OR_RETURN(const Volume volume, client.Call(&AdminStub::AttachVolume, request));
  SW_RETURN_IF_ERROR(PrintAttachment(arguments, volume,
                                     request.standby() ? volume.standby() : volume.attachment(), hypervisor));
  if (!request.takeover() || volume.state() != Volume::STALLED || volume.are_other_hosts_fenced())
    return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("the old host is not fenced yet, and its guest may still write to volume {0}. The takeover "
                  "continues, and is "
                  "complete when `sidewinder volume show {0}` no longer says stalled",
                  volume.name()));
}

absl::Status PrintGuestConfig(const Arguments& arguments, AdminClient& client) {
  SW_ASSIGN_OR_RETURN(const Hypervisor hypervisor, ReadHypervisor(arguments));
  SW_ASSIGN_OR_RETURN(const Volume volume, FetchVolume(arguments, client));
  const bool is_standby = arguments.IsGiven("--standby");
  const admin::Endpoint& endpoint = is_standby ? volume.standby() : volume.attachment();
  if (endpoint.host().empty()) {
    return absl::FailedPreconditionError(fmt::format("volume {} {}; run `sidewinder volume attach` first",
                                                     volume.name(),
                                                     is_standby ? "has no standby host" : "is not attached"));
  }
  return PrintAttachment(arguments, volume, endpoint, hypervisor);
}

absl::Status HandOverVolume(const Arguments& arguments, AdminClient& client) {
  auto request = MakeRequest<admin::HandOverVolumeRequest>(arguments);
  request.set_host(arguments.GetText("--host"));
  SW_ASSIGN_OR_RETURN(const Volume volume, client.Call(&AdminStub::HandOverVolume, request));
  return PrintVolume(arguments, volume, fmt::format("{} owns volume {}.", request.host(), volume.name()));
}

absl::Status DetachVolume(const Arguments& arguments, AdminClient& client) {
  auto request = MakeRequest<admin::DetachVolumeRequest>(arguments);
  request.set_host(arguments.GetText("--host"));
  request.set_force(arguments.IsGiven("--force"));
  // Only the warning needs it, so its failure does not prevent the detach.
  const Volume attached_volume = FetchVolume(arguments, client).value_or(Volume());
  SW_ASSIGN_OR_RETURN(const Volume volume, client.Call(&AdminStub::DetachVolume, request));
  WarnOfDisconnectedClients(attached_volume, request.host());
  return PrintVolume(arguments, volume,
                     fmt::format("Detached volume {}{}.", volume.name(),
                                 request.host().empty() ? "" : " from " + request.host()));
}

absl::Status DeleteVolume(const Arguments& arguments, AdminClient& client) {
  SW_ASSIGN_OR_RETURN(const Volume volume, FetchVolume(arguments, client));
  if (!arguments.IsGiven("--yes")) {
    return absl::FailedPreconditionError(
        fmt::format("deleting volume {} destroys its data; pass --yes to confirm", volume.name()));
  }
  auto request = MakeRequest<admin::DeleteVolumeRequest>(arguments);
  request.set_volume_id(volume.volume_id());
  SW_RETURN_IF_ERROR(
      arguments.IsGiven("--delete-snapshots")
          ? client.Call(&admin::SnapshotService::Stub::DeleteVolumeAndSnapshots, request).status()
          : client.Call(&AdminStub::DeleteVolume, request).status());
  return PrintConfirmation(arguments, fmt::format("Deleted volume {}.", volume.name()));
}

absl::Status WaitForMove(const Arguments& arguments, AdminClient& client,
                         const admin::MoveVolumeRequest& move) {
  Volume volume;
  SW_RETURN_IF_ERROR(WaitForCompletion(arguments, [&]() -> absl::StatusOr<Progress> {
    SW_ASSIGN_OR_RETURN(volume, FetchVolume(arguments, client));
    const uint64_t remaining_bytes = SumResyncRemainingBytes(volume);
    return Progress{
        .is_complete = volume.refreshed() &&
                       (volume.revert_snapshot().empty() || !volume.revert_error().empty()) &&
                       (volume.state() == Volume::HEALTHY || volume.is_only_damaged()) &&
                       std::ranges::none_of(volume.replicas(), &admin::Replica::retiring),
        .remaining_amount = remaining_bytes,
        .description = fmt::format("{}: {} remaining", FormatReplicas(volume), FormatSize(remaining_bytes))};
  }));
  SW_RETURN_IF_ERROR(CheckRevertSucceeded(volume));
  const auto has_replica_on = [&](const std::string& server) {
    return std::ranges::count(volume.replicas(), server, &admin::Replica::server) > 0;
  };
  if (has_replica_on(move.from_server()) ||
      (!move.to_server().empty() && !has_replica_on(move.to_server()))) {
    return absl::AbortedError(fmt::format("the move's target became unusable, and volume {} is on {}",
                                          volume.name(), FormatReplicas(volume)));
  }
  return PrintVolume(arguments, volume,
                     fmt::format("Volume {} is {} on {}.", volume.name(),
                                 volume.is_only_damaged() ? "in sync, with damaged sectors," : "healthy",
                                 FormatReplicas(volume)));
}

absl::Status WaitForHealthyVolume(const Arguments& arguments, AdminClient& client) {
  return WaitForMove(arguments, client, {});
}

absl::Status MoveVolume(const Arguments& arguments, AdminClient& client) {
  auto request = MakeRequest<admin::MoveVolumeRequest>(arguments);
  request.set_from_server(arguments.GetText("--from"));
  request.set_to_server(arguments.GetText("--to"));
  SW_ASSIGN_OR_RETURN(const Volume volume, client.Call(&AdminStub::MoveVolume, request));
  if (arguments.IsGiven("--wait")) return WaitForMove(arguments, client, request);
  return PrintVolume(arguments, volume,
                     fmt::format("Moving volume {0}: {1}. Follow it with `sidewinder volume wait {0}`.",
                                 volume.name(), FormatReplicas(volume)));
}

absl::Status SetReplicaCount(const Arguments& arguments, AdminClient& client) {
  auto request = MakeRequest<admin::SetReplicaCountRequest>(arguments);
  request.set_replica_count(arguments.GetInteger("COUNT"));
  SW_ASSIGN_OR_RETURN(const Volume volume, client.Call(&AdminStub::SetReplicaCount, request));
  if (arguments.IsGiven("--wait")) return WaitForHealthyVolume(arguments, client);
  return PrintVolume(
      arguments, volume,
      fmt::format("Volume {0} keeps {1} replicas: {2}. Follow it with `sidewinder volume wait {0}`.",
                  volume.name(), volume.replica_count(), FormatReplicas(volume)));
}

absl::Status SetVolumeFencing(const Arguments& arguments, AdminClient& client) {
  auto request = MakeRequest<admin::SetVolumeFencingRequest>(arguments);
  request.set_fencing(arguments.GetText("MODE"));
  SW_ASSIGN_OR_RETURN(const Volume volume, client.Call(&AdminStub::SetVolumeFencing, request));
  return PrintVolume(
      arguments, volume,
      volume.effective_fencing() == volume.fencing()
          ? fmt::format("Volume {} uses fencing {}.", volume.name(), volume.fencing())
          : fmt::format("Volume {0} switches to fencing {1} once a host serves it and its in-sync "
                        "replicas answer. Follow it with `sidewinder volume show {0}`.",
                        volume.name(), volume.fencing()));
}

absl::Status ScrubVolume(const Arguments& arguments, AdminClient& client) {
  auto request = MakeRequest<admin::ScrubVolumeRequest>(arguments);
  request.set_kept_server(arguments.GetText("--keep"));
  std::future<absl::StatusOr<admin::ScrubReport>> result = std::async(
      std::launch::async, [&] { return client.Call(&AdminStub::ScrubVolume, request, kBulkTimeout); });
  const absl::Status wait_status = WaitForCompletion(arguments, [&]() -> absl::StatusOr<Progress> {
    if (result.wait_for(500ms) == std::future_status::ready) return Progress{.is_complete = true};
    SW_ASSIGN_OR_RETURN(const Volume volume, FetchVolume(arguments, client));
    return Progress{.remaining_amount = volume.scrub_remaining_bytes(),
                    .description = FormatSize(volume.scrub_remaining_bytes()) + " remaining"};
  });
  client.CancelCalls();
  SW_RETURN_IF_ERROR(wait_status);
  SW_ASSIGN_OR_RETURN(const admin::ScrubReport report, result.get());
  SW_RETURN_IF_ERROR(PrintMessage(
      arguments, report,
      fmt::format("Compared {}: {} repaired, {} mismatched.{}", FormatSize(report.compared_bytes()),
                  FormatSize(report.repaired_bytes()), FormatSize(report.mismatch_bytes()),
                  FormatSnapshotScrub(report.snapshots()))));
  std::vector<std::string> findings = ListSnapshotScrubFindings(report.snapshots());
  if (report.unreadable().total_bytes() > 0)
    findings.push_back("no replica can read " + DescribeRanges(report.unreadable()));
  if (report.mismatch_bytes() > 0)
    findings.push_back("the replicas differ in " + DescribeRanges(report.mismatched()) +
                       "; choose one with --keep SERVER");
  return findings.empty() ? absl::OkStatus()
                          : absl::DataLossError(fmt::format("{}", fmt::join(findings, "; ")));
}

absl::Status ResizeVolume(const Arguments& arguments, AdminClient& client) {
  auto request = MakeRequest<admin::ResizeVolumeRequest>(arguments);
  request.set_size_bytes(arguments.GetBytes("--size"));
  SW_ASSIGN_OR_RETURN(const Volume volume, client.Call(&AdminStub::ResizeVolume, request));
  return PrintVolume(arguments, volume,
                     fmt::format("Resized volume {} to {}.", volume.name(), FormatSize(volume.size_bytes())));
}

absl::Status SetVolumeLimits(const Arguments& arguments, AdminClient& client) {
  auto request = MakeRequest<admin::SetVolumeLimitsRequest>(arguments);
  if (arguments.IsGiven("--iops")) request.set_iops_limit(arguments.GetInteger("--iops"));
  if (arguments.IsGiven("--bandwidth")) request.set_bytes_per_second_limit(arguments.GetRate("--bandwidth"));
  if (!request.has_iops_limit() && !request.has_bytes_per_second_limit()) {
    return absl::InvalidArgumentError("--iops or --bandwidth is required");
  }
  SW_ASSIGN_OR_RETURN(const Volume volume, client.Call(&AdminStub::SetVolumeLimits, request));
  return PrintVolume(arguments, volume, fmt::format("Set the limits of volume {}.", volume.name()));
}

absl::Status SalvageVolume(const Arguments& arguments, AdminClient& client) {
  auto request = MakeRequest<admin::SalvageVolumeRequest>(arguments);
  request.set_new_name(arguments.GetText("--new-name"));
  request.set_allow_data_loss(arguments.IsGiven("--allow-data-loss"));
  request.set_from_lost_replica(arguments.IsGiven("--from-lost-replica"));
  SW_ASSIGN_OR_RETURN(const auto reply, client.Call(&AdminStub::SalvageVolume, request, kBulkTimeout));
  return PrintMessage(arguments, reply,
                      fmt::format("Created volume {}.\nwarning: {}", reply.volume().name(), reply.warning()));
}

absl::Status ShowVolume(const Arguments& arguments, AdminClient& client) {
  SW_ASSIGN_OR_RETURN(const Volume volume, FetchVolume(arguments, client));
  return PrintVolume(arguments, volume, FormatVolumeDetails(arguments, volume));
}

absl::Status ListVolumes(const Arguments& arguments, AdminClient& client) {
  if (arguments.IsGiven("--state") && arguments.IsGiven("--unhealthy")) {
    return absl::InvalidArgumentError("--state and --unhealthy conflict; pass only one");
  }
  admin::ListVolumesRequest request;
  request.set_name_prefix(arguments.GetText("--prefix"));
  request.set_host(arguments.GetText("--host"));
  request.set_server(arguments.GetText("--server"));
  if (arguments.IsGiven("--disk")) request.set_disk(arguments.GetInteger("--disk"));
  if (arguments.IsGiven("--limit")) request.set_limit(arguments.GetInteger("--limit"));
  for (const Volume::State state : {Volume::STALLED, Volume::DEGRADED, Volume::RESYNCING, Volume::HEALTHY}) {
    const std::string name = absl::AsciiStrToLower(Volume::State_Name(state));
    if (std::ranges::count(arguments.GetValues("--state"), name) > 0 ||
        (arguments.IsGiven("--unhealthy") && state != Volume::HEALTHY)) {
      request.add_states(state);
    }
  }
  admin::ListVolumesRequest::Order order{};
  admin::ListVolumesRequest::Order_Parse(absl::AsciiStrToUpper(arguments.GetText("--sort")), &order);
  request.set_order(order);
  SW_ASSIGN_OR_RETURN(const auto reply, client.Call(&AdminStub::ListVolumes, request));
  if (reply.unanswered_count() > 0) {
    fmt::print(stderr, "warning: volumes without I/O figures, since their host did not answer: {}\n",
               reply.unanswered_count());
  }
  return PrintVolumeList(arguments, reply);
}

// Defines a subcommand whose first argument is the volume's name.
Command DefineSubcommand(const std::string& name, const std::string& help,
                         absl::Status (*run)(const Arguments&, AdminClient&),
                         std::vector<Parameter> parameters = {}) {
  parameters.insert(parameters.begin(), MakePositional("NAME", "Name of the volume"));
  return {name, help, BindAdminClient(run), std::move(parameters)};
}

Command DefineCreateCommand() {
  return DefineSubcommand(
      "create", "Create a volume that reads as zeroes, or a clone", CreateVolume,
      {MakeOption("--size", kSize, "Size, such as 50G; default for a clone: that of its source")
           .SetRequiredUnless({"--from-snapshot", "--from-volume"})
           .RejectZero(),
       MakeOption("--from-snapshot", kText, "Clone this VOLUME@NAME"),
       MakeOption("--from-volume", kText, "Clone this volume's present contents"),
       MakeOption("--replicas", kInteger, "Number of replicas, 2 or 3; default: as many as --servers, or 2")
           .SetRange(2, 3),
       MakeOption("--servers", kText,
                  "One server per replica, comma-separated; default: automatic placement"),
       MakeOption("--fencing", kText,
                  "Which replicas a takeover must reach; default: the controller's default_fencing")
           .SetChoices({"all", "quorum"}),
       MakeOption("--serial", kText, "Serial number that a guest sees; default: from the name")});
}

Command DefineReplicasCommand() {
  Parameter count = MakePositional("COUNT", "Number of replicas, 2 or 3").SetRange(2, 3);
  count.type = kInteger;
  return DefineSubcommand(
      "replicas", "Change the number of replicas, attached or not", SetReplicaCount,
      {count, MakeFlag("--wait", "Return when the change has ended"), MakeTimeoutOption()});
}

Command DefineFencingCommand() {
  return DefineSubcommand("fencing", "Choose whether a takeover may skip one unreachable server",
                          SetVolumeFencing,
                          {MakePositional("MODE", "quorum lets it, and makes some I/O depend on etcd")
                               .SetChoices({"all", "quorum"})});
}

Command DefineListCommand() {
  return {"list",
          "List volumes",
          BindAdminClient(ListVolumes),
          {
              MakeOption("--prefix", kText, "Only names with this prefix"),
              MakeOption("--host", kText, "Only volumes that this host owns"),
              MakeOption("--server", kText, "Only volumes with a replica on this server"),
              MakeOption("--disk", kInteger, "Only volumes with a replica on this disk of --server"),
              MakeOption("--state", kText, "Only volumes in this state; may be repeated")
                  .SetChoices({"healthy", "degraded", "resyncing", "stalled"})
                  .SetRepeated(),
              MakeFlag("--unhealthy", "Only volumes that are not healthy"),
              MakeOption("--sort", kText, "Order; worst or largest first")
                  .SetChoices({"name", "state", "size", "ejection_count", "iops", "bandwidth", "latency"})
                  .SetDefault("name"),
              MakeOption("--limit", kInteger, "Maximum row count").RejectZero(),
          }};
}

}  // namespace

Command DefineVolumeCommand() {
  const Parameter size = MakeOption("--size", kSize, "Size, such as 50G").SetRequired().RejectZero();
  return {
      .name = "volume",
      .help = "Manage volumes",
      .subcommands = {
          DefineCreateCommand(),
          DefineSubcommand(
              "attach", "Serve a volume on a host, and print how a guest connects", AttachVolume,
              AppendHypervisorOptions(
                  {MakeOption("--host", kText, "Host that runs the guest").SetRequired(),
                   MakeFlag("--takeover", "Fence the host that holds the volume"),
                   MakeFlag("--standby",
                            "Add the destination of a live migration; its first write takes ownership")})),
          DefineSubcommand(
              "guest-config", "Print how a guest connects to an attached volume", PrintGuestConfig,
              AppendHypervisorOptions({MakeFlag("--standby", "For the standby host of a live migration")})),
          DefineProvisionCommand(),
          DefineSubcommand("handover", "Pass ownership to the standby host now", HandOverVolume,
                           {MakeOption("--host", kText, "New owner").SetRequired()}),
          DefineSubcommand("detach", "Stop serving a volume", DetachVolume,
                           {MakeOption("--host", kText, "Detach only this host of a live migration"),
                            MakeFlag("--force", "Succeed even if the host does not answer")}),
          DefineSubcommand("delete", "Delete a detached volume and its data", DeleteVolume,
                           {MakeFlag("--yes", "Confirm the deletion"),
                            MakeFlag("--delete-snapshots", "Also delete its snapshots; their clones stay")}),
          DefineSubcommand(
              "move", "Replace one replica with a new one", MoveVolume,
              {MakeOption("--from", kText, "Server of the replica to replace").SetRequired(),
               MakeOption("--to", kText, "Server of the new replica; default: automatic placement"),
               MakeFlag("--wait", "Return when the move has ended"), MakeTimeoutOption()}),
          DefineReplicasCommand(),
          DefineFencingCommand(),
          DefineSubcommand("wait", "Wait until a volume is healthy and no replica is moving",
                           WaitForHealthyVolume, {MakeTimeoutOption()}),
          DefineSubcommand("scrub", "Verify the replicas and repair damage", ScrubVolume,
                           {MakeOption("--keep", ValueType::kText,
                                       "Server whose data replaces what differs on the others"),
                            MakeTimeoutOption()}),
          DefineSubcommand("resize", "Grow a volume, attached or not", ResizeVolume, {size}),
          DefineSubcommand("limit", "Limit a volume's guest I/O", SetVolumeLimits,
                           {MakeOption("--iops", kInteger, "Requests per second; 0 removes the limit"),
                            MakeOption("--bandwidth", kRate, "Bytes per second; 0 removes the limit")}),
          DefineSubcommand(
              "salvage", "Make a new volume from the stale replica of a lost volume", SalvageVolume,
              {MakeOption("--new-name", kText, "Name of the new volume").SetRequired(),
               MakeFlag("--from-lost-replica", "Copy the replica that was declared lost and has returned"),
               MakeFlag("--allow-data-loss", "Accept that the new volume lacks acknowledged writes")}),
          DefineSubcommand("show", "Show a volume and its replicas", ShowVolume),
          DefineListCommand(),
      }};
}

}  // namespace sidewinder
