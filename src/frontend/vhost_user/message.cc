#include "frontend/vhost_user/message.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>

#include "base/check.h"
#include "base/status_macros.h"
#include "runtime/socket_error.h"

namespace sidewinder::vhost_user {
namespace {

constexpr size_t kMaxDescriptorCount = kMaxMemoryRegionCount;

struct alignas(cmsghdr) ControlBuffer {
  char bytes[CMSG_SPACE(kMaxDescriptorCount * sizeof(int))] = {};
};

}  // namespace

absl::StatusOr<FileDescriptor> Message::TakeDescriptor() {
  if (descriptors.empty()) return absl::InvalidArgumentError("a file descriptor is missing");
  FileDescriptor descriptor = std::move(descriptors.front());
  descriptors.erase(descriptors.begin());
  return descriptor;
}

std::vector<int> Message::ListDescriptors() const {
  std::vector<int> numbers;
  for (const FileDescriptor& descriptor : descriptors) numbers.push_back(descriptor.get());
  return numbers;
}

absl::Status AddMessageType(MessageType type, const absl::Status& status) {
  if (status.ok()) return status;
  return {status.code(),
          fmt::format("message type={}: {}", static_cast<uint32_t>(type), std::string(status.message()))};
}

bool HasEvent(const FileDescriptor& socket, int16_t events, Duration timeout) {
  pollfd request{.fd = socket.get(), .events = events};
  return poll(&request, 1, static_cast<int>(timeout / 1ms)) > 0;
}

absl::Status SendMessage(const FileDescriptor& socket, MessageType type, uint32_t flags,
                         const std::string& payload, std::span<const int> descriptors) {
  SW_CHECK(descriptors.size() <= kMaxDescriptorCount);
  std::string bytes =
      EncodeValue(MessageHeader{type, kVersion | flags, static_cast<uint32_t>(payload.size())}) + payload;
  iovec vector{bytes.data(), bytes.size()};
  ControlBuffer control;
  msghdr message{.msg_iov = &vector, .msg_iovlen = 1, .msg_control = &control};
  if (!descriptors.empty()) {
    message.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    *header = {
        .cmsg_len = CMSG_LEN(descriptors.size_bytes()), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(header), descriptors.data(), descriptors.size_bytes());
  }
  const ssize_t sent_size = sendmsg(socket.get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (sent_size == std::ssize(bytes)) return absl::OkStatus();
  return CreateSocketError("send", sent_size < 0 ? errno : EAGAIN);
}

absl::StatusOr<bool> MessageReader::FillBuffer(const FileDescriptor& socket, size_t size) {
  if (bytes_.size() >= size) return true;
  char buffer[kMaxPayloadSize];
  iovec vector{buffer, size - bytes_.size()};
  ControlBuffer control;
  msghdr message{
      .msg_iov = &vector, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof(control)};
  const ssize_t received_size = recvmsg(socket.get(), &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (received_size < 0 && errno == EAGAIN) return false;
  if (received_size <= 0)
    return received_size == 0 ? CreatePeerClosedError() : CreateSocketError("recv", errno);
  bytes_.append(buffer, received_size);
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr && header->cmsg_type == SCM_RIGHTS) {
    const size_t descriptor_count = (header->cmsg_len - CMSG_LEN(0)) / sizeof(int);
    for (const int descriptor : std::span(reinterpret_cast<const int*>(CMSG_DATA(header)), descriptor_count))
      descriptors_.emplace_back(descriptor);
  }
  if (descriptors_.size() > kMaxDescriptorCount) {
    return absl::InvalidArgumentError(
        fmt::format("descriptor_count={} exceeds {}", descriptors_.size(), kMaxDescriptorCount));
  }
  return bytes_.size() == size;
}

absl::StatusOr<std::optional<Message>> MessageReader::ReadMessage(const FileDescriptor& socket) {
  MessageHeader header;
  SW_ASSIGN_OR_RETURN(const bool has_header, FillBuffer(socket, sizeof(header)));
  if (!has_header) return std::nullopt;
  std::memcpy(&header, bytes_.data(), sizeof(header));
  if ((header.flags & kVersionMask) != kVersion || header.payload_size > kMaxPayloadSize) {
    return absl::InvalidArgumentError(fmt::format("invalid message header: flags={:#x} payload_size={}",
                                                  header.flags, header.payload_size));
  }
  SW_ASSIGN_OR_RETURN(const bool has_payload, FillBuffer(socket, sizeof(header) + header.payload_size));
  if (!has_payload) return std::nullopt;
  return Message{header.type, std::exchange(bytes_, {}).substr(sizeof(header)),
                 std::exchange(descriptors_, {}), (header.flags & kNeedReplyFlag) != 0};
}

}  // namespace sidewinder::vhost_user
