#include "cli/guest_arguments.h"

#include <fmt/format.h>

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/str_replace.h"

namespace sidewinder {
namespace {

// QEMU fails requests after this long without a connection, and has no setting for "never".
constexpr int kNbdReconnectDelaySeconds = 86'400;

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

}  // namespace

GuestConfiguration ConfigureNbdGuest(uint64_t volume_id, const std::string& export_name,
                                     const std::string& socket_path) {
  return {{"-blockdev",
           fmt::format("driver=nbd,node-name={},server.type=unix,server.path={},export={},"
                       "reconnect-delay={},discard=unmap",
                       GetQemuId(volume_id), EscapeQemuValue(socket_path), EscapeQemuValue(export_name),
                       kNbdReconnectDelaySeconds),
           "-device", "virtio-blk-pci,drive=" + GetQemuId(volume_id)},
          fmt::format("<disk type='network' device='disk'>\n"
                      "  <driver name='qemu' type='raw' cache='none' discard='unmap'/>\n"
                      "  <source protocol='nbd' name='{}'>\n"
                      "    <host transport='unix' socket='{}'/>\n"
                      "    <reconnect delay='{}'/>\n"
                      "  </source>\n"
                      "  <target dev='vda' bus='virtio'/>\n"
                      "</disk>",
                      EscapeXml(export_name), EscapeXml(socket_path), kNbdReconnectDelaySeconds)};
}

GuestConfiguration ConfigureVhostUserGuest(uint64_t volume_id, const std::string& socket_path) {
  return {
      {"-chardev",
       fmt::format("socket,id={},path={},reconnect=1", GetQemuId(volume_id), EscapeQemuValue(socket_path)),
       "-device", "vhost-user-blk-pci,chardev=" + GetQemuId(volume_id)},
      fmt::format("<disk type='vhostuser' device='disk'>\n"
                  "  <driver name='qemu' type='raw'/>\n"
                  "  <source type='unix' path='{}'>\n"
                  "    <reconnect enabled='yes' timeout='1'/>\n"
                  "  </source>\n"
                  "  <target dev='vda' bus='virtio'/>\n"
                  "</disk>",
                  EscapeXml(socket_path))};
}

std::string JoinShellWords(const std::vector<std::string>& words) {
  std::vector<std::string> quoted_words(words.size());
  std::ranges::transform(words, quoted_words.begin(), QuoteShellWord);
  return fmt::format("{}", fmt::join(quoted_words, " "));
}

}  // namespace sidewinder
