#include "cli/commands/snapshot_commands.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/status_macros.h"
#include "base/units.h"
#include "cli/admin_client.h"
#include "cli/commands/commands.h"
#include "cli/output.h"
#include "cli/progress.h"
#include "cli/volume_output.h"
#include "proto/snapshot_admin.grpc.pb.h"

namespace sidewinder {
namespace {

using pb::admin::Snapshot;
using pb::admin::SnapshotRequest;
using SnapshotStub = pb::admin::SnapshotService::Stub;

constexpr char kSnapshotArgument[] = "SNAPSHOT";

absl::StatusOr<SnapshotRequest> ParseSnapshotName(const std::string& text) {
  const size_t separator = text.find('@');
  if (separator == std::string::npos)
    return absl::InvalidArgumentError(fmt::format("snapshot {:?} is not of the form VOLUME@NAME", text));
  SnapshotRequest request;
  request.set_name(text.substr(0, separator));
  request.set_snapshot(text.substr(separator + 1));
  SW_RETURN_IF_ERROR(ValidateName("snapshot", request.snapshot()));
  return request;
}

std::string FormatSnapshotName(const Snapshot& snapshot) { return snapshot.volume() + "@" + snapshot.name(); }

std::string FormatSnapshotServers(const Snapshot& snapshot) {
  std::vector<std::string> servers(snapshot.servers().begin(), snapshot.servers().end());
  for (const std::string& server : snapshot.unavailable_servers())
    servers.push_back(server + "(unavailable)");
  return FormatOptionalText(fmt::format("{}", fmt::join(servers, " ")));
}

// Waits if the command line asks for it, and returns the line that reports the creation of `snapshot`.
absl::StatusOr<std::string> FinishSnapshotCreation(const Arguments& arguments, AdminClient& client,
                                                   Snapshot& snapshot) {
  SnapshotRequest request;
  request.set_name(snapshot.volume());
  request.set_snapshot(snapshot.name());
  if (arguments.IsGiven("--wait") && snapshot.state() != Snapshot::READY) {
    SW_RETURN_IF_ERROR(WaitForCompletion(arguments, [&]() -> absl::StatusOr<Progress> {
      SW_ASSIGN_OR_RETURN(snapshot, client.Call(&SnapshotStub::GetSnapshot, request));
      return Progress{.is_complete = snapshot.state() == Snapshot::READY,
                      .description = fmt::format("{} on {}", FormatSnapshotName(snapshot),
                                                 FormatSnapshotServers(snapshot))};
    }));
  }
  return fmt::format("Created snapshot {} on {}.", FormatSnapshotName(snapshot),
                     FormatSnapshotServers(snapshot));
}

absl::Status RunSnapshotGroupCreate(const Arguments& arguments, AdminClient& client) {
  pb::admin::SnapshotGroupRequest request;
  for (const std::string& volume : arguments.GetValues("VOLUME")) request.add_volumes(volume);
  request.set_snapshot(arguments.GetText("NAME"));
  SW_ASSIGN_OR_RETURN(auto group, client.Call(&SnapshotStub::CreateSnapshotGroup, request));
  std::vector<std::string> lines;
  for (Snapshot& snapshot : *group.mutable_snapshots()) {
    SW_ASSIGN_OR_RETURN(lines.emplace_back(), FinishSnapshotCreation(arguments, client, snapshot));
  }
  return PrintMessage(arguments, group, fmt::format("{}", fmt::join(lines, "\n")));
}

absl::Status RunSnapshotCreate(const Arguments& arguments, AdminClient& client) {
  if (arguments.GetValues("VOLUME").size() > 1) return RunSnapshotGroupCreate(arguments, client);
  SnapshotRequest request;
  request.set_name(arguments.GetText("VOLUME"));
  request.set_snapshot(arguments.GetText("NAME"));
  SW_ASSIGN_OR_RETURN(Snapshot snapshot, client.Call(&SnapshotStub::CreateSnapshot, request));
  SW_ASSIGN_OR_RETURN(const std::string line, FinishSnapshotCreation(arguments, client, snapshot));
  return PrintMessage(arguments, snapshot, line);
}

absl::Status RunSnapshotList(const Arguments& arguments, AdminClient& client) {
  constexpr uint32_t kPageSize = 10'000;
  pb::admin::ListSnapshotsRequest request;
  request.set_volume(arguments.GetText("VOLUME"));
  request.set_page_size(kPageSize);
  Json document = Json::array();
  std::vector<TableRow> rows = {{"VOLUME", "NAME", "STATE", "SIZE", "ALLOCATED", "CREATED"}};
  do {
    SW_ASSIGN_OR_RETURN(const auto reply, client.Call(&SnapshotStub::ListSnapshots, request));
    for (const Snapshot& snapshot : reply.snapshots()) {
      if (arguments.IsGiven("--json")) {
        document.push_back(ConvertMessageToJson(snapshot));
        continue;
      }
      rows.push_back({snapshot.volume(), snapshot.name(),
                      FormatState(arguments, Snapshot::State_Name(snapshot.state())),
                      FormatSize(snapshot.size_bytes()), FormatSize(snapshot.allocated_bytes()),
                      FormatUnixTime(snapshot.created_unix_milliseconds() * 1ms)});
    }
    request.set_page_token(reply.next_page_token());
  } while (!request.page_token().empty());
  return arguments.IsGiven("--json") ? PrintJson(document) : PrintLine(FormatTable(rows));
}

absl::Status RunSnapshotShow(const Arguments& arguments, AdminClient& client) {
  SW_ASSIGN_OR_RETURN(const SnapshotRequest request, ParseSnapshotName(arguments.GetText(kSnapshotArgument)));
  SW_ASSIGN_OR_RETURN(const Snapshot snapshot, client.Call(&SnapshotStub::GetSnapshot, request));
  std::vector<TableRow> rows = {{"Snapshot:", FormatSnapshotName(snapshot)},
                                {"State:", FormatState(arguments, Snapshot::State_Name(snapshot.state()))},
                                {"Size:", FormatSize(snapshot.size_bytes())},
                                {"Allocated:", FormatSize(snapshot.allocated_bytes())},
                                {"Created:", FormatUnixTime(snapshot.created_unix_milliseconds() * 1ms)},
                                {"Copies:", FormatSnapshotServers(snapshot)}};
  for (const pb::admin::SnapshotExport& entry : snapshot.exports()) {
    rows.push_back({"Export:", fmt::format("on {}{}: {}", entry.host(),
                                           entry.since().empty() ? "" : " since " + entry.since(),
                                           FormatOptionalText(entry.nbd_uri()))});
  }
  if (!snapshot.backfill_error().empty()) rows.push_back({"Backfill:", snapshot.backfill_error()});
  if (snapshot.is_revert_target())
    rows.push_back({"Revert:", snapshot.revert_error().empty() ? "in progress" : snapshot.revert_error()});
  return PrintMessage(arguments, snapshot, FormatTable(rows));
}

// Returns the request for the snapshot on the command line, if it exists and --yes is given.
absl::StatusOr<SnapshotRequest> ConfirmSnapshotCommand(const Arguments& arguments, AdminClient& client,
                                                       const std::string& consequence) {
  SW_ASSIGN_OR_RETURN(SnapshotRequest request, ParseSnapshotName(arguments.GetText(kSnapshotArgument)));
  if (arguments.IsGiven("--yes")) return request;
  SW_RETURN_IF_ERROR(client.Call(&SnapshotStub::GetSnapshot, request).status());
  return absl::FailedPreconditionError(consequence + "; pass --yes to confirm");
}

absl::Status RunSnapshotDelete(const Arguments& arguments, AdminClient& client) {
  SW_ASSIGN_OR_RETURN(const SnapshotRequest request,
                      ConfirmSnapshotCommand(arguments, client, "deleting a snapshot destroys its data"));
  SW_RETURN_IF_ERROR(client.Call(&SnapshotStub::DeleteSnapshot, request).status());
  return PrintConfirmation(arguments,
                           fmt::format("Deleted snapshot {}.", arguments.GetText(kSnapshotArgument)));
}

absl::Status WaitForRevert(const Arguments& arguments, AdminClient& client, const SnapshotRequest& request) {
  pb::admin::VolumeRequest query;
  query.set_name(request.name());
  pb::admin::Volume volume;
  SW_RETURN_IF_ERROR(WaitForCompletion(arguments, [&]() -> absl::StatusOr<Progress> {
    SW_ASSIGN_OR_RETURN(volume, client.Call(&AdminStub::GetVolume, query));
    // The target of an abandoned revert may be shown by its id.
    const bool is_running = arguments.IsGiven("--abandon") ? !volume.revert_snapshot().empty()
                                                           : volume.revert_snapshot() == request.snapshot();
    const bool has_ended = !is_running || !volume.revert_error().empty();
    return Progress{.is_complete = volume.refreshed() && has_ended,
                    .description = "reverting " + volume.name()};
  }));
  SW_RETURN_IF_ERROR(CheckRevertSucceeded(volume));
  if (volume.revert_snapshot().empty()) return absl::OkStatus();
  return absl::AbortedError(fmt::format("a later request reverts volume {} to snapshot {} instead",
                                        volume.name(), volume.revert_snapshot()));
}

absl::Status RunSnapshotRevert(const Arguments& arguments, AdminClient& client) {
  const bool abandons = arguments.IsGiven("--abandon");
  SW_ASSIGN_OR_RETURN(
      const SnapshotRequest request,
      ConfirmSnapshotCommand(arguments, client,
                             abandons ? "an abandoned revert leaves the volume partly reverted"
                                      : "a revert destroys the volume's present contents"));
  SW_ASSIGN_OR_RETURN(
      Snapshot snapshot,
      client.Call(abandons ? &SnapshotStub::AbandonRevert : &SnapshotStub::RevertSnapshot, request));
  if (arguments.IsGiven("--wait")) {
    SW_RETURN_IF_ERROR(WaitForRevert(arguments, client, request));
    snapshot.clear_is_revert_target();
  }
  const char* action = snapshot.is_revert_target() ? "Reverting" : "Reverted";
  return PrintMessage(
      arguments, snapshot,
      fmt::format("{} volume {} to snapshot {}.", abandons ? "Abandoned the revert of" : action,
                  snapshot.volume(), snapshot.name()));
}

absl::StatusOr<pb::admin::SnapshotExportRequest> ParseExportRequest(const Arguments& arguments) {
  SW_ASSIGN_OR_RETURN(const SnapshotRequest snapshot,
                      ParseSnapshotName(arguments.GetText(kSnapshotArgument)));
  pb::admin::SnapshotExportRequest request;
  request.set_name(snapshot.name());
  request.set_snapshot(snapshot.snapshot());
  request.set_host(arguments.GetText("--host"));
  return request;
}

absl::Status RunSnapshotExport(const Arguments& arguments, AdminClient& client) {
  SW_ASSIGN_OR_RETURN(auto request, ParseExportRequest(arguments));
  request.set_since(arguments.GetText("--since"));
  if (arguments.IsGiven("--since")) SW_RETURN_IF_ERROR(ValidateName("snapshot", request.since()));
  SW_ASSIGN_OR_RETURN(const auto reply, client.Call(&SnapshotStub::ExportSnapshot, request));
  std::vector<TableRow> rows = {{"NBD URI:", reply.nbd_uri()}};
  if (!reply.since().empty()) rows.push_back({"Changes:", reply.changes_nbd_uri()});
  return PrintMessage(arguments, reply,
                      fmt::format("Snapshot {} is exported on {}.\n{}", arguments.GetText(kSnapshotArgument),
                                  reply.host(), FormatTable(rows)));
}

absl::Status RunSnapshotUnexport(const Arguments& arguments, AdminClient& client) {
  SW_ASSIGN_OR_RETURN(const auto request, ParseExportRequest(arguments));
  SW_RETURN_IF_ERROR(client.Call(&SnapshotStub::UnexportSnapshot, request).status());
  return PrintConfirmation(arguments, fmt::format("Snapshot {} is not exported on {}.",
                                                  arguments.GetText(kSnapshotArgument), request.host()));
}

}  // namespace

absl::Status RunVolumeClone(const Arguments& arguments, AdminClient& client) {
  if (arguments.IsGiven("--from-snapshot") && arguments.IsGiven("--from-volume"))
    return absl::InvalidArgumentError("--from-snapshot and --from-volume conflict; pass only one");
  if (arguments.IsGiven("--servers"))
    return absl::InvalidArgumentError("a clone starts on the servers of its source; omit --servers");
  pb::admin::CloneVolumeRequest request;
  request.set_name(arguments.GetText("NAME"));
  request.set_source_volume(arguments.GetText("--from-volume"));
  if (arguments.IsGiven("--from-snapshot")) {
    SW_ASSIGN_OR_RETURN(const SnapshotRequest source,
                        ParseSnapshotName(arguments.GetText("--from-snapshot")));
    request.set_source_volume(source.name());
    request.set_source_snapshot(source.snapshot());
  }
  if (arguments.IsGiven("--size")) request.set_size_bytes(arguments.GetBytes("--size"));
  if (arguments.IsGiven("--replicas")) request.set_replica_count(arguments.GetInteger("--replicas"));
  request.set_disk_serial(arguments.GetText("--serial"));
  request.set_fencing(arguments.GetText("--fencing"));
  SW_ASSIGN_OR_RETURN(const pb::admin::Volume volume, client.Call(&SnapshotStub::CloneVolume, request));
  return PrintVolume(arguments, volume,
                     fmt::format("Created volume {} of {} on {}.", volume.name(),
                                 FormatSize(volume.size_bytes()), FormatReplicas(volume)));
}

Command DefineSnapshotCommand() {
  const Parameter snapshot = MakePositional(kSnapshotArgument, "The snapshot, as VOLUME@NAME");
  const Parameter host = MakeOption("--host", ValueType::kText, "Host of the export").SetRequired();
  return {.name = "snapshot",
          .help = "Manage snapshots",
          .subcommands = {
              {"create",
               "Take a crash-consistent snapshot of one or more volumes at one instant",
               BindAdminClient(RunSnapshotCreate),
               {MakePositional("NAME", "Name of the snapshot"),
                MakePositional("VOLUME", "Names of the volumes").SetRepeated(),
                MakeFlag("--wait", "Return when every replica has the snapshot"), MakeTimeoutOption()}},
              {"list",
               "List snapshots and their space",
               BindAdminClient(RunSnapshotList),
               {MakeOption("VOLUME", ValueType::kText, "Only snapshots of this volume")}},
              {"show", "Show a snapshot and its copies", BindAdminClient(RunSnapshotShow), {snapshot}},
              {"delete",
               "Delete a snapshot; its clones stay",
               BindAdminClient(RunSnapshotDelete),
               {snapshot, MakeFlag("--yes", "Confirm the deletion")}},
              {"revert",
               "Give a detached volume the contents of one of its snapshots",
               BindAdminClient(RunSnapshotRevert),
               {snapshot, MakeFlag("--yes", "Confirm the loss of the present contents"),
                MakeFlag("--abandon", "End a failed revert, and leave the volume partly reverted"),
                MakeFlag("--wait", "Return when the volume can be attached"), MakeTimeoutOption()}},
              {"export",
               "Serve a snapshot read-only over NBD on a host",
               BindAdminClient(RunSnapshotExport),
               {snapshot, host,
                MakeOption("--since", ValueType::kText,
                           "Also list the changes since this snapshot of the volume")}},
              {"unexport",
               "End the export of a snapshot",
               BindAdminClient(RunSnapshotUnexport),
               {snapshot, host}},
          }};
}

absl::Status CheckRevertSucceeded(const pb::admin::Volume& volume) {
  if (volume.revert_error().empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("volume {} is partly reverted: {}", volume.name(), volume.revert_error()));
}

std::string FormatSnapshotScrub(const pb::SnapshotScrubResult& result) {
  if (result.read_bytes() == 0 && result.skipped_count() == 0) return "";
  return fmt::format("\nCompared {} of snapshots: {} damaged, {} mismatched, {} snapshots skipped.",
                     FormatSize(result.read_bytes()), FormatSize(result.damaged_bytes()),
                     FormatSize(result.mismatch_bytes()), result.skipped_count());
}

std::vector<std::string> ListSnapshotScrubFindings(const pb::SnapshotScrubResult& result) {
  std::vector<std::string> findings;
  if (result.unreadable_bytes() > 0)
    findings.push_back(
        fmt::format("no replica can read {} of its snapshots", FormatSize(result.unreadable_bytes())));
  if (result.mismatch_bytes() > 0)
    findings.push_back(
        fmt::format("the copies of its snapshots differ in {}", FormatSize(result.mismatch_bytes())));
  return findings;
}

}  // namespace sidewinder
