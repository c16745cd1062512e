// `volume provision`: creates and attaches many volumes over one connection.
#include <fmt/format.h>

#include <set>

#include "base/status_macros.h"
#include "base/units.h"
#include "cli/admin_client.h"
#include "cli/commands/commands.h"
#include "cli/volume_output.h"
#include "policy/clone_parents.h"
#include "policy/volume_record.h"

namespace sidewinder {
namespace {

namespace admin = pb::admin;

// `text` is NAME=SIZE. Adds NAME to `names`, which must not contain it.
absl::StatusOr<admin::CreateVolumeRequest> ParseCreateRequest(const std::string& text,
                                                              std::set<std::string>& names) {
  const size_t separator = text.find('=');
  if (separator == std::string::npos) return absl::InvalidArgumentError("expected NAME=SIZE, as in vol0=50G");
  admin::CreateVolumeRequest request;
  request.set_name(text.substr(0, separator));
  SW_RETURN_IF_ERROR(ValidateName("volume", request.name()));
  SW_RETURN_IF_ERROR(CheckNotCopyVolume(request.name()));
  if (!names.insert(request.name()).second)
    return absl::InvalidArgumentError(fmt::format("volume {} is given twice", request.name()));
  SW_ASSIGN_OR_RETURN(const uint64_t size_bytes, ParseSize(text.substr(separator + 1)));
  SW_RETURN_IF_ERROR(ValidateVolumeSize(size_bytes));
  request.set_size_bytes(size_bytes);
  return request;
}

absl::StatusOr<std::vector<admin::CreateVolumeRequest>> ParseCreateRequests(const Arguments& arguments) {
  std::vector<admin::CreateVolumeRequest> requests;
  std::set<std::string> names;
  for (const std::string& text : arguments.GetValues("VOLUME")) {
    absl::StatusOr<admin::CreateVolumeRequest> request = ParseCreateRequest(text, names);
    if (!request.ok()) {
      return absl::InvalidArgumentError(fmt::format("VOLUME {}, {:?}: {}", requests.size() + 1, text,
                                                    std::string(request.status().message())));
    }
    requests.push_back(*std::move(request));
  }
  return requests;
}

// Fails unless an earlier run of the same command can have left `volume` as it is.
absl::Status CheckResumable(const admin::Volume& volume, uint64_t size_bytes, const std::string& host) {
  if (volume.size_bytes() != size_bytes) {
    return absl::AlreadyExistsError(
        fmt::format("it exists with size_bytes={}, not {}", volume.size_bytes(), size_bytes));
  }
  if (volume.has_attachment() && volume.attachment().host() != host)
    return absl::AlreadyExistsError("it exists and is attached to " + volume.attachment().host());
  if (!volume.has_attachment() && volume.generation() != 0 && !volume.is_unused())
    return absl::AlreadyExistsError("it exists and was attached before, so it may hold data");
  return absl::OkStatus();
}

absl::StatusOr<admin::Volume> CreateOrResumeVolume(const Arguments& arguments, AdminClient& client,
                                                   const admin::CreateVolumeRequest& request) {
  absl::StatusOr<admin::Volume> created = client.Call(&AdminStub::CreateVolume, request);
  if (!absl::IsAlreadyExists(created.status())) return created;
  if (!arguments.IsGiven("--resume"))
    return absl::AlreadyExistsError("it already exists; to continue an earlier command, add --resume");
  admin::VolumeRequest query;
  query.set_name(request.name());
  SW_ASSIGN_OR_RETURN(admin::Volume volume, client.Call(&AdminStub::GetVolume, query));
  SW_RETURN_IF_ERROR(CheckResumable(volume, request.size_bytes(), arguments.GetText("--host")));
  return volume;
}

absl::Status ProvisionVolumes(const Arguments& arguments, AdminClient& client) {
  SW_RETURN_IF_ERROR(ValidateName("host", arguments.GetText("--host")));
  SW_ASSIGN_OR_RETURN(const auto requests, ParseCreateRequests(arguments));
  admin::ListVolumesReply attached;
  for (const admin::CreateVolumeRequest& create : requests) {
    admin::AttachVolumeRequest attach;
    attach.set_name(create.name());
    attach.set_host(arguments.GetText("--host"));
    absl::StatusOr<admin::Volume> volume = CreateOrResumeVolume(arguments, client, create);
    const bool needs_attach = volume.ok() && volume->attachment().host() != attach.host();
    if (needs_attach) volume = client.Call(&AdminStub::AttachVolume, attach);
    if (!volume.ok()) {
      return absl::Status(
          volume.status().code(),
          fmt::format("cannot {} volume {}, after provisioning {} of {}: {}",
                      needs_attach ? "attach the new" : "create", create.name(), attached.volumes_size(),
                      requests.size(), std::string(volume.status().message())));
    }
    *attached.add_volumes() = *std::move(volume);
  }
  return PrintVolumeList(arguments, attached);
}

}  // namespace

Command DefineProvisionCommand() {
  return {"provision",
          "Create volumes and attach them to one host",
          BindAdminClient(ProvisionVolumes),
          {MakePositional("VOLUME", "NAME=SIZE, such as vol0=50G; may be repeated").SetRepeated(),
           MakeOption("--host", ValueType::kText, "Host that runs the guests").SetRequired(),
           MakeFlag("--resume", "Accept the volumes that a failed or interrupted run has created")}};
}

}  // namespace sidewinder
