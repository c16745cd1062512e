#pragma once

#include <cstdint>

#include "proto/volume.pb.h"

namespace sidewinder {

// All QEMUs of libvirt run as one user, and AppArmor does not mediate connections to Unix sockets before
// Linux 6.17. So the daemon admits a process with a libvirt domain's AppArmor label only if
// packaging/libvirt/ has stored a permit for that label and `volume`. Other processes need only the socket's
// permissions.
//
// `process_id` is 0 for a process outside the daemon's PID namespace. Logs a refusal, at most once a second.
bool HasGuestAccess(uint64_t process_id, const pb::VolumeLayout& volume);

}  // namespace sidewinder
