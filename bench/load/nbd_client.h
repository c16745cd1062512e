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

  // Starts connecting. `epoll_tag` becomes the data.u64 of this connection's events.
  NbdClient(const std::string& uri, int epoll_descriptor, uint64_t epoll_tag);
  NbdClient(const NbdClient&) = delete;
  ~NbdClient();

  bool IsReady() const { return has_connected_ && failure_.empty(); }
  // Non-empty once the connection has failed.
  const std::string& failure() const { return failure_; }
  // Requires IsReady().
  uint64_t GetVolumeSize() const;

  void Send(LoadRequest request);
  std::vector<Completion> HandleEvents(uint32_t epoll_events);
  // Closes the connection and returns the requests that HandleEvents has not returned, oldest first.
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
  // Follows every libnbd call that can change the connection's state.
  void HandleResult(int64_t result);
  void UpdateEpollRegistration();
  std::vector<Completion> TakeCompletions();

  const int epoll_descriptor_;
  const uint64_t epoll_tag_;
  nbd_handle* handle_;
  uint32_t registered_events_ = 0;
  bool has_connected_ = false;
  std::string failure_;
  CommandList commands_;
  std::vector<CommandList::iterator> completed_commands_;
};

}  // namespace sidewinder
