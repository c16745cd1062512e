#pragma once

#include <list>
#include <string>
#include <vector>

#include "bench/load/load_request.h"

struct nbd_handle;

namespace sidewinder {

// One non-blocking libnbd connection, registered with an epoll instance.
class NbdClient {
 public:
  struct Completion {
    LoadRequest request;
    int error_number = 0;
  };

  // Starts connecting. `epoll_tag` becomes the data.ptr of this connection's events.
  NbdClient(const std::string& uri, int epoll_descriptor, void* epoll_tag);
  NbdClient(const NbdClient&) = delete;
  ~NbdClient();

  bool IsReady() const;
  // Non-empty once the connection has failed.
  const std::string& failure() const { return failure_; }
  // Requires IsReady().
  uint64_t GetVolumeSize() const;

  void Send(LoadRequest request);
  void HandleEvents(uint32_t epoll_events);
  // Must follow any sequence of Send and HandleEvents calls.
  void UpdateEpollRegistration();

  std::vector<Completion> TakeCompletions();
  // Closes the connection and returns the requests that TakeCompletions has not returned, oldest first.
  std::vector<LoadRequest> Close();

  size_t request_count() const { return commands_.size(); }
  const LoadRequest& oldest_request() const { return commands_.front().completion.request; }

 private:
  struct Command;
  using CommandList = std::list<Command>;
  struct Command {
    Completion completion;
    NbdClient* client = nullptr;
    CommandList::iterator position;
  };

  static int HandleCompletion(void* command, int* error_number);
  void CheckResult(int64_t result);

  const int epoll_descriptor_;
  void* const epoll_tag_;
  nbd_handle* handle_;
  uint32_t registered_events_ = 0;
  std::string failure_;
  CommandList commands_;
  std::vector<CommandList::iterator> completed_commands_;
};

}  // namespace sidewinder
