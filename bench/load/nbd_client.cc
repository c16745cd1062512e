#include "bench/load/nbd_client.h"

#include <algorithm>

namespace sidewinder {

NbdClient::NbdClient(const std::string& uri, uint32_t connection_count, int epoll_descriptor,
                     uint32_t volume_index, bool uses_new_process) {
  for (uint32_t index = 0; index < connection_count; ++index) {
    connections_.emplace_back(uri, epoll_descriptor, EventKey{volume_index, index}, uses_new_process);
  }
}

bool NbdClient::IsReady() const { return std::ranges::all_of(connections_, &NbdConnection::IsReady); }

const std::string& NbdClient::GetFailure() const {
  for (const NbdConnection& connection : connections_) {
    if (!connection.GetFailure().empty()) return connection.GetFailure();
  }
  return connections_.front().GetFailure();
}

void NbdClient::AddRequest(LoadRequest request) {
  // Filling one connection before the next lets requests and replies share system calls.
  constexpr size_t kRequestsPerLevel = 128;
  const auto get_load_level = [](const NbdConnection& connection) {
    return connection.CountRequests() / kRequestsPerLevel;
  };
  std::ranges::min_element(connections_, {}, get_load_level)->AddRequest(std::move(request));
}

void NbdClient::Flush() {
  for (NbdConnection& connection : connections_) connection.Flush();
}

void NbdClient::HandleEvents(uint32_t descriptor_index, uint32_t epoll_events, CompletionHandler handler) {
  connections_[descriptor_index].HandleEvents(epoll_events, handler);
}

size_t NbdClient::CountRequests() const {
  size_t request_count = 0;
  for (const NbdConnection& connection : connections_) request_count += connection.CountRequests();
  return request_count;
}

void NbdClient::VisitRequests(absl::FunctionRef<void(const LoadRequest&)> visit) const {
  for (const NbdConnection& connection : connections_) connection.VisitRequests(visit);
}

}  // namespace sidewinder
