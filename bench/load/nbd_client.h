#pragma once

#include <deque>

#include "bench/load/nbd_connection.h"

namespace sidewinder {

// The NBD connections of one volume, which become ready and fail together.
class NbdClient final : public VolumeClient {
 public:
  NbdClient(const std::string& uri, uint32_t connection_count, int epoll_descriptor, uint32_t volume_index,
            bool uses_new_process);

  bool IsReady() const override;
  const std::string& GetFailure() const override;
  uint64_t GetVolumeSize() const override { return connections_.front().GetVolumeSize(); }

  bool CanAddRequest() const override { return true; }
  void AddRequest(LoadRequest request) override;
  void Flush() override;
  void HandleEvents(uint32_t descriptor_index, uint32_t epoll_events, CompletionHandler handler) override;

  size_t CountRequests() const override;
  void VisitRequests(absl::FunctionRef<void(const LoadRequest&)> visit) const override;

 private:
  std::deque<NbdConnection> connections_;
};

}  // namespace sidewinder
