#include "cli/guest_arguments.h"

#include <fmt/format.h>

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"

namespace sidewinder {
namespace {

// QEMU fails requests after this long without a connection, and has no setting for "never".
constexpr int kNbdReconnectDelaySeconds = 86'400;
constexpr ProgramVersion kFirstQemuWithReconnectMilliseconds{9, 2};  // 10.2 removes the older option.
constexpr ProgramVersion kFirstLibvirtWithNbdReconnect{9, 2};

std::string EscapeQemuValue(const std::string& value) { return absl::StrReplaceAll(value, {{",", ",,"}}); }

std::string EscapeXml(const std::string& value) {
  return absl::StrReplaceAll(value, {{"&", "&amp;"},
                                     {"<", "&lt;"},
                                     {">", "&gt;"},
                                     {"'", "&apos;"},
                                     {"\t", "&#9;"},
                                     {"\n", "&#10;"},
                                     {"\r", "&#13;"}});
}

// QEMU limits node names to 31 characters, which a volume name may exceed.
std::string GetQemuId(uint64_t volume_id) { return fmt::format("sw-{:016x}", volume_id); }

std::string QuoteShellWord(const std::string& word) {
  const bool is_literal = !word.empty() && std::ranges::all_of(word, [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("_-.,/=:").find(character) != std::string::npos;
  });
  return is_literal ? word : "'" + absl::StrReplaceAll(word, {{"'", "'\\''"}}) + "'";
}

std::vector<std::string> ListNbdArguments(const pb::admin::Volume& volume, const std::string& socket_path) {
  const std::string id = GetQemuId(volume.volume_id());
  return {"-blockdev",
          fmt::format("driver=nbd,node-name={},server.type=unix,server.path={},export={},"
                      "reconnect-delay={},discard=unmap",
                      id, EscapeQemuValue(socket_path), EscapeQemuValue(volume.name()),
                      kNbdReconnectDelaySeconds),
          "-device",
          fmt::format("virtio-blk-pci,drive={},serial={}", id, EscapeQemuValue(volume.disk_serial()))};
}

std::vector<std::string> ListVhostUserArguments(uint64_t volume_id, const std::string& socket_path,
                                                const std::string& reconnect_option) {
  const std::string id = GetQemuId(volume_id);
  return {"-chardev",
          fmt::format("socket,id={},path={},{}", id, EscapeQemuValue(socket_path), reconnect_option),
          "-device", "vhost-user-blk-pci,chardev=" + id};
}

std::string FormatNbdXml(const pb::admin::Volume& volume, const std::string& socket_path) {
  return fmt::format(
      "<disk type='network' device='disk'>\n"
      "  <driver name='qemu' type='raw' cache='none' discard='unmap'/>\n"
      "  <source protocol='nbd' name='{}'>\n"
      "    <host transport='unix' socket='{}'/>\n"
      "    <reconnect delay='{}'/>\n"
      "  </source>\n"
      "  <target dev='vda' bus='virtio'/>\n"
      "  <serial>{}</serial>\n"
      "</disk>",
      EscapeXml(volume.name()), EscapeXml(socket_path), kNbdReconnectDelaySeconds,
      EscapeXml(volume.disk_serial()));
}

std::string FormatVhostUserXml(const std::string& socket_path) {
  return fmt::format(
      "<disk type='vhostuser' device='disk'>\n"
      "  <driver name='qemu' type='raw'/>\n"
      "  <source type='unix' path='{}'>\n"
      "    <reconnect enabled='yes' timeout='1'/>\n"
      "  </source>\n"
      "  <target dev='vda' bus='virtio'/>\n"
      "</disk>",
      EscapeXml(socket_path));
}

// The host's page cache would keep stale data across a live migration.
GuestConfiguration ConfigureGuestWithDevice(const pb::admin::Volume& volume, const std::string& device_path) {
  GuestConfiguration guest;
  const std::string id = GetQemuId(volume.volume_id());
  guest.qemu_arguments = {
      "-blockdev",
      fmt::format("driver=host_device,node-name={},filename={},cache.direct=on,aio=native,discard=unmap", id,
                  EscapeQemuValue(device_path)),
      "-device", fmt::format("virtio-blk-pci,drive={},serial={}", id, EscapeQemuValue(volume.disk_serial()))};
  guest.libvirt_xml = fmt::format(
      "<disk type='block' device='disk'>\n"
      "  <driver name='qemu' type='raw' cache='none' io='native' discard='unmap'/>\n"
      "  <source dev='{}'/>\n"
      "  <target dev='vda' bus='virtio'/>\n"
      "  <serial>{}</serial>\n"
      "</disk>",
      EscapeXml(device_path), EscapeXml(volume.disk_serial()));
  guest.qemu_requirements = guest.libvirt_requirements = "any version";
  return guest;
}

}  // namespace

absl::StatusOr<ProgramVersion> ParseProgramVersion(const std::string& option_name, const std::string& text) {
  std::vector<uint32_t> numbers;
  for (const auto part : absl::StrSplit(text, '.')) {
    uint32_t number = 0;
    if (!absl::SimpleAtoi(part, &number))
      return absl::InvalidArgumentError(
          fmt::format("{} \"{}\" is not a version such as 9.2", option_name, text));
    numbers.push_back(number);
  }
  numbers.resize(2);
  return ProgramVersion{numbers[0], numbers[1]};
}

GuestConfiguration ConfigureGuest(const pb::admin::Volume& volume, const pb::admin::Endpoint& endpoint,
                                  const Hypervisor& hypervisor) {
  if (!endpoint.device_path().empty()) return ConfigureGuestWithDevice(volume, endpoint.device_path());
  GuestConfiguration guest;
  if (hypervisor.prefers_nbd) {
    guest.qemu_arguments = ListNbdArguments(volume, endpoint.nbd_socket_path());
    guest.qemu_requirements = "any version";
  } else {
    const bool uses_milliseconds = hypervisor.qemu_version >= kFirstQemuWithReconnectMilliseconds;
    guest.qemu_arguments = ListVhostUserArguments(volume.volume_id(), endpoint.vhost_user_socket_path(),
                                                  uses_milliseconds ? "reconnect-ms=1000" : "reconnect=1");
    guest.qemu_requirements =
        fmt::format("{}; guest memory needs a backend with share=on",
                    uses_milliseconds ? "9.2 or later" : "up to 10.1, see --qemu-version");
  }
  if (hypervisor.prefers_nbd && hypervisor.libvirt_version >= kFirstLibvirtWithNbdReconnect) {
    guest.libvirt_xml = FormatNbdXml(volume, endpoint.nbd_socket_path());
    guest.libvirt_requirements = "9.2 or later";
  } else {
    guest.libvirt_xml = FormatVhostUserXml(endpoint.vhost_user_socket_path());
    guest.libvirt_requirements = "<memoryBacking> needs <access mode='shared'/>";
    if (hypervisor.prefers_nbd) guest.libvirt_requirements += "; NBD needs --libvirt-version 9.2";
  }
  return guest;
}

std::string JoinShellWords(const std::vector<std::string>& words) {
  std::vector<std::string> quoted_words(words.size());
  std::ranges::transform(words, quoted_words.begin(), QuoteShellWord);
  return fmt::format("{}", fmt::join(quoted_words, " "));
}

}  // namespace sidewinder
