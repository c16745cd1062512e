#include "bench/load/nbd_client_pool.h"

#include <algorithm>
#include <bit>

namespace sidewinder {

NbdClientPool::NbdClientPool(const std::string& uri, uint32_t connection_count, int epoll_descriptor,
                             uint32_t volume_index) {
  for (uint32_t index = 0; index < connection_count; ++index) {
    clients_.emplace_back(uri, epoll_descriptor, std::bit_cast<uint64_t>(ConnectionKey{volume_index, index}));
  }
}

bool NbdClientPool::IsReady() const {
  return std::all_of(clients_.begin(), clients_.end(), std::mem_fn(&NbdClient::IsReady));
}

const std::string& NbdClientPool::GetFailure() const {
  for (const NbdClient& client : clients_) {
    if (!client.failure().empty()) return client.failure();
  }
  return clients_.front().failure();
}

void NbdClientPool::Send(LoadRequest request) {
  // Filling one connection before the next lets requests and replies share system calls.
  constexpr size_t kRequestsPerLevel = 128;
  const auto get_load_level = [](const NbdClient& client) {
    return client.request_count() / kRequestsPerLevel;
  };
  std::ranges::min_element(clients_, {}, get_load_level)->Send(std::move(request));
}

std::vector<NbdClient::Completion> NbdClientPool::HandleEvents(uint32_t connection_index,
                                                               uint32_t epoll_events) {
  return clients_[connection_index].HandleEvents(epoll_events);
}

std::vector<LoadRequest> NbdClientPool::Close() {
  std::vector<LoadRequest> requests;
  for (NbdClient& client : clients_) std::ranges::move(client.Close(), std::back_inserter(requests));
  std::ranges::sort(requests, {}, &LoadRequest::due_time);
  return requests;
}

size_t NbdClientPool::CountRequests() const {
  size_t request_count = 0;
  for (const NbdClient& client : clients_) request_count += client.request_count();
  return request_count;
}

MonotonicTime NbdClientPool::GetOldestDueTime() const {
  MonotonicTime due_time = MonotonicTime::max();
  for (const NbdClient& client : clients_) {
    if (client.request_count() > 0) due_time = std::min(due_time, client.oldest_request().due_time);
  }
  return due_time;
}

}  // namespace sidewinder
