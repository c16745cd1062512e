#include "cli/attachment_output.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/status_macros.h"
#include "cli/output.h"
#include "cli/volume_output.h"

namespace sidewinder {

std::vector<Parameter> AppendHypervisorOptions(std::vector<Parameter> parameters) {
  constexpr ValueType kType = ValueType::kText;
  // The default versions are those of Debian 12.
  parameters.insert(
      parameters.end(),
      {MakeOption("--frontend", kType,
                  "Front end to print; with kernel-nbd, an attach also creates a block device")
           .SetChoices({"nbd", "vhost-user", "kernel-nbd"})
           .SetDefault("nbd"),
       MakeOption("--qemu-version", kType, "QEMU version that gets the arguments").SetDefault("7.2"),
       MakeOption("--libvirt-version", kType, "libvirt version that gets the XML; NBD needs 9.2")
           .SetDefault("9.0")});
  return parameters;
}

absl::StatusOr<Hypervisor> ReadHypervisor(const Arguments& arguments) {
  const auto read_version = [&](const std::string& name) {
    return ParseProgramVersion(name, arguments.GetText(name));
  };
  Hypervisor hypervisor{.prefers_nbd = arguments.GetText("--frontend") == "nbd"};
  SW_ASSIGN_OR_RETURN(hypervisor.qemu_version, read_version("--qemu-version"));
  SW_ASSIGN_OR_RETURN(hypervisor.libvirt_version, read_version("--libvirt-version"));
  return hypervisor;
}

absl::Status PrintAttachment(const Arguments& arguments, const pb::admin::Volume& volume,
                             const pb::admin::Endpoint& endpoint, const Hypervisor& hypervisor) {
  if (arguments.GetText("--frontend") == "kernel-nbd" && endpoint.device_path().empty()) {
    return absl::FailedPreconditionError(
        fmt::format("volume {} has no block device on {}: it was attached without --frontend kernel-nbd, or "
                    "the controller is older than 3.0",
                    volume.name(), endpoint.host()));
  }
  const GuestConfiguration guest = ConfigureGuest(volume, endpoint, hypervisor);
  if (volume.state() == pb::admin::Volume::STALLED) {
    fmt::print(stderr, "warning: volume {} is attached, but its I/O waits: {}\n", volume.name(),
               volume.wait_reason());
  }
  if (arguments.IsGiven("--json")) {
    Json document = ConvertVolumeToJson(volume, endpoint);
    document["vhost_user_socket_path"] = endpoint.vhost_user_socket_path();
    document["qemu_arguments"] = guest.qemu_arguments;
    document["libvirt_xml"] = guest.libvirt_xml;
    return PrintJson(document);
  }
  const bool has_device = !endpoint.device_path().empty();
  return PrintLine(fmt::format(
      "Volume {} is attached to {}.\n\n{}:\n{}\n\nQEMU arguments ({}):\n{}\n\nlibvirt XML ({}):\n{}",
      volume.name(), endpoint.host(), has_device ? "Block device" : "NBD URI",
      has_device ? endpoint.device_path() : endpoint.nbd_uri(), guest.qemu_requirements,
      JoinShellWords(guest.qemu_arguments), guest.libvirt_requirements, guest.libvirt_xml));
}

void WarnOfDisconnectedClients(const pb::admin::Volume& volume, const std::string& host) {
  for (const pb::admin::Endpoint& endpoint : {volume.attachment(), volume.standby()}) {
    if (!endpoint.device_path().empty()) continue;  // The host cannot tell whether its device is open.
    if (!(endpoint.has_client() || endpoint.has_lost_client()) || (!host.empty() && host != endpoint.host()))
      continue;
    fmt::print(stderr,
               "warning: a guest or another client was connected to volume {0} on {1}. A running guest's I/O "
               "hangs until you attach the volume to {1} again.\n",
               volume.name(), endpoint.host());
    if (volume.has_standby() && host == volume.attachment().host()) {
      fmt::print(stderr,
                 "The owner is now {0}. If the guest runs on {1}, attach with --takeover: {1} refuses that "
                 "guest after --standby, or after a write on {0}.\n",
                 volume.standby().host(), host);
    }
  }
}

}  // namespace sidewinder
