#pragma once

#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "proto/admin.pb.h"

namespace sidewinder {

// How a VM uses one attachment. The guest waits and reconnects while the host daemon restarts.
struct GuestConfiguration {
  std::vector<std::string> qemu_arguments;
  std::string qemu_requirements;
  std::string libvirt_xml;
  std::string libvirt_requirements;
};

// Major and minor number.
using ProgramVersion = std::pair<uint32_t, uint32_t>;

struct Hypervisor {
  bool prefers_nbd = true;
  ProgramVersion qemu_version;
  ProgramVersion libvirt_version;
};

// Accepts text such as "10", "9.2" or "7.2.22".
absl::StatusOr<ProgramVersion> ParseProgramVersion(const std::string& option_name, const std::string& text);

// The XML uses vhost-user if the libvirt version cannot reconnect to NBD.
GuestConfiguration ConfigureGuest(const pb::admin::Volume& volume, const pb::admin::Endpoint& endpoint,
                                  const Hypervisor& hypervisor);

// Returns text that a POSIX shell splits into exactly `words`.
std::string JoinShellWords(const std::vector<std::string>& words);

}  // namespace sidewinder
