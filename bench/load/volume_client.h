#pragma once

#include <span>
#include <string>

#include "absl/functional/function_ref.h"
#include "bench/load/load_request.h"

namespace sidewinder {

// The data of an epoll event.
struct EventKey {
  uint32_t volume_index = 0;      // Within the worker.
  uint32_t descriptor_index = 0;  // Chosen by the volume's client.
};

// Carries the requests of one volume until its connection fails. Registers its descriptors with the worker's
// epoll instance.
class VolumeClient {
 public:
  // `sectors` is the data of a successful read, and is valid only during the call. Must not call the client.
  using CompletionHandler =
      absl::FunctionRef<void(LoadRequest& request, int error_number, std::span<const Sector> sectors)>;

  virtual ~VolumeClient() = default;

  virtual bool IsReady() const = 0;
  // Non-empty once the connection has failed.
  virtual const std::string& GetFailure() const = 0;
  // Requires IsReady().
  virtual uint64_t GetVolumeSize() const = 0;

  virtual bool CanAddRequest() const = 0;
  // Requires IsReady() and CanAddRequest(). The volume receives the request after Flush.
  virtual void AddRequest(LoadRequest request) = 0;
  virtual void Flush() = 0;
  // Call Flush afterwards.
  virtual void HandleEvents(uint32_t descriptor_index, uint32_t epoll_events, CompletionHandler handler) = 0;

  // Both cover the requests that have been added and have not completed.
  virtual size_t CountRequests() const = 0;
  virtual void VisitRequests(absl::FunctionRef<void(const LoadRequest&)> visit) const = 0;
};

}  // namespace sidewinder
