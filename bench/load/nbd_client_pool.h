#pragma once

#include <deque>

#include "bench/load/nbd_client.h"

namespace sidewinder {

// The data of an epoll event.
struct ConnectionKey {
  uint32_t volume_index = 0;  // Within the worker.
  uint32_t connection_index = 0;
};

// The connections of one volume, which become ready and fail together. libnbd searches a connection's
// requests linearly for each reply, so one connection with thousands in flight saturates the thread. The
// methods mean the same as those of NbdClient.
class NbdClientPool {
 public:
  NbdClientPool(const std::string& uri, uint32_t connection_count, int epoll_descriptor,
                uint32_t volume_index);

  bool IsReady() const;
  const std::string& GetFailure() const;
  uint64_t GetVolumeSize() const { return clients_.front().GetVolumeSize(); }

  void Send(LoadRequest request);
  std::vector<NbdClient::Completion> HandleEvents(uint32_t connection_index, uint32_t epoll_events);
  std::vector<LoadRequest> Close();

  size_t CountRequests() const;
  MonotonicTime GetOldestDueTime() const;  // MonotonicTime::max() without a request.

 private:
  std::deque<NbdClient> clients_;
};

}  // namespace sidewinder
