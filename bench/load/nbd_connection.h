#pragma once

#include <deque>

#include "bench/load/nbd_reply_parser.h"

struct nbd_handle;

namespace sidewinder {

// One non-blocking NBD connection. libnbd only negotiates it, because it makes several system calls per
// request and searches the requests linearly for each reply. The methods mean the same as VolumeClient's.
class NbdConnection {
 public:
  // Starts connecting.
  NbdConnection(const std::string& uri, int epoll_descriptor, EventKey event_key,
                bool uses_new_process = false);
  NbdConnection(const NbdConnection&) = delete;
  ~NbdConnection();

  bool IsReady() const { return is_negotiated_ && failure_.empty(); }
  const std::string& GetFailure() const { return failure_; }
  uint64_t GetVolumeSize() const;

  void AddRequest(LoadRequest request) { unsent_requests_.push_back(std::move(request)); }
  void Flush();
  void HandleEvents(uint32_t epoll_events, VolumeClient::CompletionHandler handler);

  size_t CountRequests() const { return unsent_requests_.size() + reply_parser_.CountRequests(); }
  void VisitRequests(absl::FunctionRef<void(const LoadRequest&)> visit) const;

 private:
  // Follows every libnbd call that can change the connection's state.
  void HandleNegotiationResult(int result);
  void SendBatch();
  void ReceiveReplies(VolumeClient::CompletionHandler handler);
  void RegisterEvents(uint32_t epoll_events);

  const int epoll_descriptor_;
  const EventKey event_key_;
  nbd_handle* const handle_;
  int socket_descriptor_ = -1;  // Owned by `handle_`.
  uint32_t registered_events_ = 0;
  bool is_negotiated_ = false;
  bool is_socket_full_ = false;
  std::string failure_;

  std::deque<LoadRequest> unsent_requests_;
  uint64_t next_cookie_ = 1;  // Of the first unsent request.
  uint64_t sent_size_ = 0;    // Of that request, with its header.
  NbdReplyParser reply_parser_;
};

}  // namespace sidewinder
