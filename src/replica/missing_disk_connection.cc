#include "replica/missing_disk_connection.h"

namespace sidewinder {

void MissingDiskConnection::HandleRequest(Frame request) {
  const absl::Status status = group_.FindDiskIndex(disk_id_).status();
  if (status.ok()) return Close();
  SendError(request.header, absl::IsNotFound(status) ? FrameStatus::kNotFound : FrameStatus::kUnavailable,
            status.message());
}

}  // namespace sidewinder
