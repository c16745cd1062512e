#include "bench/load/nbd_connection.h"

#include <libnbd.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#include <regex>

#include "base/check.h"

namespace sidewinder {
namespace {

// Payloads pass through one buffer per thread, which stays in the CPU cache.
std::span<Sector> GetTransferBuffer() {
  thread_local std::vector<Sector> buffer(192 * kKiB / kSectorSize);
  return buffer;
}

nbd::Command GetNbdCommand(const LoadRequest& request) {
  if (request.IsRead()) return nbd::Command::kRead;
  if (request.HasPayload()) return nbd::Command::kWrite;
  return request.operation == LoadOperation::kTrim ? nbd::Command::kTrim : nbd::Command::kWriteZeroes;
}

uint64_t GetPayloadSize(const LoadRequest& request) {
  return request.HasPayload() ? request.range.length : 0;
}

// The server sees a child process as its peer. A failed connection fails the negotiation.
int ConnectFromNewProcess(nbd_handle* handle, const std::string& uri) {
  std::smatch match;
  SW_CHECK_THAT(std::regex_match(uri, match, std::regex(R"(nbd\+unix:///(.*)\?socket=(.*))")),
                "uri=" + uri + " names no Unix socket");
  nbd_set_export_name(handle, match.str(1).c_str());
  sockaddr_un address{.sun_family = AF_UNIX};
  match.str(2).copy(address.sun_path, sizeof(address.sun_path) - 1);
  const int descriptor = socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  const pid_t process_id = fork();
  if (process_id == 0) _exit(connect(descriptor, reinterpret_cast<sockaddr*>(&address), sizeof(address)));
  SW_CHECK(process_id > 0 && waitpid(process_id, nullptr, 0) == process_id);
  return nbd_aio_connect_socket(handle, descriptor);
}

}  // namespace

NbdConnection::NbdConnection(const std::string& uri, int epoll_descriptor, EventKey event_key,
                             bool uses_new_process)
    : epoll_descriptor_(epoll_descriptor), event_key_(event_key), handle_(nbd_create()) {
  SW_CHECK(handle_ != nullptr);
  nbd_set_uri_allow_tls(handle_, LIBNBD_TLS_DISABLE);
#ifdef LIBNBD_HAVE_NBD_SET_REQUEST_EXTENDED_HEADERS
  nbd_set_request_extended_headers(handle_, false);
#endif
  HandleNegotiationResult(uses_new_process ? ConnectFromNewProcess(handle_, uri)
                                           : nbd_aio_connect_uri(handle_, uri.c_str()));
}

NbdConnection::~NbdConnection() { nbd_close(handle_); }

uint64_t NbdConnection::GetVolumeSize() const { return nbd_get_size(handle_); }

void NbdConnection::VisitRequests(absl::FunctionRef<void(const LoadRequest&)> visit) const {
  reply_parser_.VisitRequests(visit);
  std::ranges::for_each(unsent_requests_, visit);
}

void NbdConnection::HandleEvents(uint32_t epoll_events, VolumeClient::CompletionHandler handler) {
  if (!failure_.empty()) return;
  if (!is_negotiated_) {
    const bool is_sending = (registered_events_ & EPOLLOUT) != 0;
    return HandleNegotiationResult(is_sending ? nbd_aio_notify_write(handle_) : nbd_aio_notify_read(handle_));
  }
  if ((epoll_events & EPOLLOUT) != 0) is_socket_full_ = false;
  if (epoll_events != EPOLLOUT) ReceiveReplies(handler);
}

void NbdConnection::HandleNegotiationResult(int result) {
  if (result < 0) {
    failure_ = nbd_get_error();
  } else if (nbd_aio_is_dead(handle_) || nbd_aio_is_closed(handle_)) {
    failure_ = "the NBD server closed the connection";
  } else {
    is_negotiated_ = nbd_aio_is_ready(handle_);
    socket_descriptor_ = nbd_aio_get_fd(handle_);
    RegisterEvents((nbd_aio_get_direction(handle_) & LIBNBD_AIO_DIRECTION_WRITE) != 0 ? EPOLLOUT : EPOLLIN);
  }
}

void NbdConnection::Flush() {
  while (IsReady() && !is_socket_full_ && !unsent_requests_.empty()) SendBatch();
  if (IsReady()) RegisterEvents(is_socket_full_ ? EPOLLIN | EPOLLOUT : EPOLLIN);
}

// Sectors that the socket does not accept are generated again for the next batch.
void NbdConnection::SendBatch() {
  constexpr size_t kMaxRequestCount = 32;
  absl::InlinedVector<nbd::RequestHeader, kMaxRequestCount> headers;
  absl::InlinedVector<iovec, 2 * kMaxRequestCount> parts;
  std::span<Sector> free_sectors = GetTransferBuffer();
  size_t batch_size = 0;
  const auto add_part = [&](void* data, size_t size, size_t skipped_size) {
    parts.push_back({static_cast<uint8_t*>(data) + skipped_size, size - skipped_size});
    batch_size += size - skipped_size;
  };
  for (const LoadRequest& request : unsent_requests_) {
    const uint64_t sent_size = headers.empty() ? sent_size_ : 0;
    const uint64_t sent_header_size = std::min(sent_size, sizeof(nbd::RequestHeader));
    headers.push_back({.command = GetNbdCommand(request),
                       .cookie = next_cookie_ + headers.size(),
                       .offset = request.range.offset,
                       .length = static_cast<uint32_t>(request.range.length)});
    add_part(&headers.back(), sizeof(nbd::RequestHeader), sent_header_size);
    const uint64_t sent_payload_size = sent_size - sent_header_size;
    const size_t first_index = sent_payload_size / kSectorSize;
    const std::span<Sector> sectors = free_sectors.first(
        std::min(GetPayloadSize(request) / kSectorSize - first_index, free_sectors.size()));
    request.FillPayload(first_index, sectors);
    add_part(sectors.data(), sectors.size_bytes(), sent_payload_size % kSectorSize);
    free_sectors = free_sectors.subspan(sectors.size());
    if (free_sectors.empty() || headers.size() == kMaxRequestCount) break;
  }

  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  const ssize_t size = sendmsg(socket_descriptor_, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (size < 0 && errno != EAGAIN) failure_ = absl::ErrnoToStatus(errno, "sendmsg").ToString();
  is_socket_full_ = std::cmp_less(size, batch_size);
  sent_size_ += std::max<ssize_t>(size, 0);
  while (!unsent_requests_.empty()) {
    const uint64_t request_size = sizeof(nbd::RequestHeader) + GetPayloadSize(unsent_requests_.front());
    if (sent_size_ < request_size) break;
    sent_size_ -= request_size;
    reply_parser_.AddRequest(next_cookie_++, std::move(unsent_requests_.front()));
    unsent_requests_.pop_front();
  }
}

void NbdConnection::ReceiveReplies(VolumeClient::CompletionHandler handler) {
  const std::span<Sector> buffer = GetTransferBuffer();
  ssize_t size = 0;
  do {
    size = recv(socket_descriptor_, buffer.data(), buffer.size_bytes(), MSG_DONTWAIT);
    if (size < 0 && errno == EAGAIN) return;
    absl::Status status;
    if (size > 0) {
      status = reply_parser_.Parse({reinterpret_cast<uint8_t*>(buffer.data()), static_cast<size_t>(size)},
                                   handler);
    } else {
      status = size == 0 ? absl::UnavailableError("the NBD server closed the connection")
                         : absl::ErrnoToStatus(errno, "recv");
    }
    if (!status.ok()) failure_ = std::string(status.message());
  } while (failure_.empty() && std::cmp_equal(size, buffer.size_bytes()));
}

void NbdConnection::RegisterEvents(uint32_t epoll_events) {
  if (epoll_events == registered_events_) return;
  epoll_event event{.events = epoll_events, .data = {.u64 = std::bit_cast<uint64_t>(event_key_)}};
  const int operation = registered_events_ == 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD;
  if (epoll_ctl(epoll_descriptor_, operation, socket_descriptor_, &event) != 0) {
    failure_ = absl::ErrnoToStatus(errno, "epoll_ctl").ToString();
  }
  registered_events_ = epoll_events;
}

}  // namespace sidewinder
