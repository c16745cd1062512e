#pragma once

#include <string>
#include <vector>

namespace sidewinder {

// How a VM uses one attachment. The guest waits and reconnects while the host daemon restarts.
struct GuestConfiguration {
  std::vector<std::string> qemu_arguments;
  std::string libvirt_xml;
};

GuestConfiguration ConfigureNbdGuest(uint64_t volume_id, const std::string& export_name,
                                     const std::string& socket_path);
GuestConfiguration ConfigureVhostUserGuest(uint64_t volume_id, const std::string& socket_path);

// Returns text that a POSIX shell splits into exactly `words`.
std::string JoinShellWords(const std::vector<std::string>& words);

}  // namespace sidewinder
