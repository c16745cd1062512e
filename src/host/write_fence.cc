#include "host/write_fence.h"

#include <spdlog/spdlog.h>

namespace sidewinder {

void WriteFence::AddClient(ClientId client, uint64_t process_id) {
  guest_ids_[client] = process_id;
  attachment_.router().RegisterClient(client, process_id, clients_.GetClientKind(process_id),
                                      clients_.HasReconnected(process_id),
                                      clients_.MayHaveLaterVm(process_id));
}

void WriteFence::RemoveClient(ClientId client) {
  guest_ids_.erase(client);
  device_.RemoveClient(client);
}

bool WriteFence::AdmitWrite(StatusCallback& callback) {
  const auto entry = guest_ids_.find(selected_client_);
  const pb::Assignment& assignment = attachment_.assignment();
  const absl::Status status = clients_.AdmitWrite(
      entry != guest_ids_.end() ? entry->second : default_guest_id_, assignment.return_sequence());
  if (status.ok()) [[likely]]
    return true;
  if (std::exchange(logged_error_, status) != status)
    spdlog::warn("volume={}: {}", assignment.layout().name(), std::string(status.message()));
  loop_.Post(scope_.Bind(std::bind_front(std::move(callback), status)));
  return false;
}

}  // namespace sidewinder
