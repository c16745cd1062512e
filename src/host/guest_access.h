#pragma once

#include <filesystem>
#include <vector>

#include "host/client_process.h"
#include "proto/volume.pb.h"

namespace sidewinder {

// All QEMUs of libvirt run as one user, and AppArmor does not mediate connections to Unix sockets before
// Linux 6.17. So the daemon admits a process with a libvirt domain's AppArmor label only if
// packaging/libvirt/ has stored a permit for that label and the volume. Other processes need only the
// socket's permissions.
class GuestAccess {
 public:
  // Logs a refusal, at most once a second.
  bool AdmitProcess(ProcessIdentity process, const pb::VolumeLayout& volume);
  // Returns the encoded identity of each admitted process whose permit has been removed since.
  std::vector<uint64_t> ListGuestsWithoutPermit() const;

 private:
  absl::Status CheckPermit(ProcessIdentity process, uint64_t volume_id);

  std::vector<std::pair<ProcessIdentity, std::filesystem::path>> permits_;  // Of the admitted processes.
};

}  // namespace sidewinder
