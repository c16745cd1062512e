#include "bench/load/nbd_client.h"

#include <libnbd.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>

#include <utility>

#include "base/check.h"

namespace sidewinder {
namespace {

bool HasUnreadData(int socket_descriptor) {
  int byte_count = 0;
  return ioctl(socket_descriptor, FIONREAD, &byte_count) == 0 && byte_count > 0;
}

}  // namespace

NbdClient::NbdClient(const std::string& uri, int epoll_descriptor, uint64_t epoll_tag)
    : epoll_descriptor_(epoll_descriptor), epoll_tag_(epoll_tag), handle_(nbd_create()) {
  SW_CHECK(handle_ != nullptr);
  HandleResult(nbd_aio_connect_uri(handle_, uri.c_str()));
}

NbdClient::~NbdClient() { nbd_close(handle_); }

uint64_t NbdClient::GetVolumeSize() const { return nbd_get_size(handle_); }

void NbdClient::Send(LoadRequest request) {
  const auto [offset, length] = request.range;
  void* const data = request.sectors.get();
  Command& command = commands_.emplace_back(Command{{std::move(request)}, this});
  command.position = std::prev(commands_.end());
  const nbd_completion_callback callback{.callback = HandleCompletion, .user_data = &command};
  switch (command.completion.request.operation) {
    case LoadOperation::kRead:
    case LoadOperation::kReadBack:
      return HandleResult(nbd_aio_pread(handle_, data, length, offset, callback, 0));
    case LoadOperation::kWrite:
    case LoadOperation::kPrefill:
      return HandleResult(nbd_aio_pwrite(handle_, data, length, offset, callback, 0));
    case LoadOperation::kWriteZeroes:
      return HandleResult(nbd_aio_zero(handle_, length, offset, callback, 0));
    case LoadOperation::kTrim:
      return HandleResult(nbd_aio_trim(handle_, length, offset, callback, 0));
  }
}

int NbdClient::HandleCompletion(void* command, int* error_number) {
  auto& completed = *static_cast<Command*>(command);
  completed.completion.error_number = *error_number;
  completed.client->completed_commands_.push_back(completed.position);
  return 1;  // Makes libnbd release the command.
}

std::vector<NbdClient::Completion> NbdClient::HandleEvents(uint32_t epoll_events) {
  const auto is_notifiable = [&](uint32_t event, unsigned direction) {
    return failure_.empty() && (epoll_events & (event | EPOLLHUP | EPOLLERR)) &&
           (nbd_aio_get_direction(handle_) & direction);
  };
  // A notification consumes one reply at most. One without data blocks libnbd's sending until the next reply.
  while (is_notifiable(EPOLLIN, LIBNBD_AIO_DIRECTION_READ)) {
    HandleResult(nbd_aio_notify_read(handle_));
    if (completed_commands_.size() == commands_.size() || !HasUnreadData(nbd_aio_get_fd(handle_))) break;
  }
  if (is_notifiable(EPOLLOUT, LIBNBD_AIO_DIRECTION_WRITE)) HandleResult(nbd_aio_notify_write(handle_));
  return TakeCompletions();
}

void NbdClient::UpdateEpollRegistration() {
  const unsigned direction = nbd_aio_get_direction(handle_);
  epoll_event event{.events = EPOLLERR, .data = {.u64 = epoll_tag_}};
  if (direction & LIBNBD_AIO_DIRECTION_READ) event.events |= EPOLLIN;
  if (direction & LIBNBD_AIO_DIRECTION_WRITE) event.events |= EPOLLOUT;
  if (event.events == registered_events_) return;
  const int operation = registered_events_ == 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD;
  if (epoll_ctl(epoll_descriptor_, operation, nbd_aio_get_fd(handle_), &event) != 0) {
    failure_ = absl::ErrnoToStatus(errno, "epoll_ctl").ToString();
  }
  registered_events_ = event.events;
}

std::vector<NbdClient::Completion> NbdClient::TakeCompletions() {
  std::vector<Completion> completions;
  for (const CommandList::iterator command : completed_commands_) {
    // libnbd fails every pending command when the connection fails. Close returns those.
    if (command->completion.error_number != 0 && !failure_.empty()) continue;
    completions.push_back(std::move(command->completion));
    commands_.erase(command);
  }
  completed_commands_.clear();
  return completions;
}

std::vector<LoadRequest> NbdClient::Close() {
  nbd_close(std::exchange(handle_, nullptr));
  std::vector<LoadRequest> requests;
  for (Command& command : commands_) requests.push_back(std::move(command.completion.request));
  return requests;
}

void NbdClient::HandleResult(int64_t result) {
  if (!failure_.empty()) return;
  if (result < 0) {
    failure_ = nbd_get_error();
  } else if (nbd_aio_is_dead(handle_) || nbd_aio_is_closed(handle_)) {
    failure_ = "the NBD server closed the connection";
  } else {
    has_connected_ = has_connected_ || nbd_aio_is_ready(handle_);
    UpdateEpollRegistration();
  }
}

}  // namespace sidewinder
