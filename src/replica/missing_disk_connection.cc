#include "replica/missing_disk_connection.h"

#include "base/cluster_id.h"
#include "protocol/messages.h"

namespace sidewinder {

void MissingDiskConnection::HandleRequest(Frame request) {
  const absl::Status status = group_.FindDiskIndex(disk_id_).status();
  if (status.ok()) return Close();
  // The host may have reached another cluster's server at the address of its own, which still has the disk.
  if (pb::OpenRequest open; request.header.type == FrameType::kOpen && ParseMessage(request.payload, open) &&
                            open.cluster_id() != 0 && open.cluster_id() != GetClusterId()) {
    return SendError(request.header, FrameStatus::kUnavailable,
                     DescribeClusterMismatch("the host", open.cluster_id(), "the server at that address"));
  }
  SendError(request.header, absl::IsNotFound(status) ? FrameStatus::kNotFound : FrameStatus::kUnavailable,
            status.message());
}

}  // namespace sidewinder
