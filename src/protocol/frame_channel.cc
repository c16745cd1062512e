#include "protocol/frame_channel.h"

#include <utility>

namespace sidewinder {
namespace {

std::span<uint8_t> GetHeaderBytes(FrameHeader& header) {
  return {reinterpret_cast<uint8_t*>(&header), sizeof(header)};
}

}  // namespace

FrameChannel::FrameChannel(std::unique_ptr<Connection> connection, Handler& handler)
    : connection_(std::move(connection)), handler_(handler) {
  connection_->SetReceiver(this);
}

FrameChannel::~FrameChannel() { *is_open_ = false; }

void FrameChannel::Send(FrameHeader header, Buffer payload) {
  header.payload_size = static_cast<uint32_t>(payload.size());
  connection_->SendCopy(GetHeaderBytes(header));
  if (!payload.empty()) connection_->Send(std::move(payload));
}

void FrameChannel::HandleBytes(std::span<const uint8_t> bytes) {
  const std::shared_ptr<const bool> is_open = is_open_;
  for (bool is_first_frame = true; *is_open; is_first_frame = false) {
    if (!has_header_) {
      if (!assembler_.FillMessage(bytes, GetHeaderBytes(frame_.header))) return;
      if (absl::Status status = ValidateFrameHeader(frame_.header); !status.ok())
        return HandleClose(std::move(status));
      frame_.payload = Buffer::Allocate(frame_.header.payload_size);
      has_header_ = true;
      handler_.HandleHeader(frame_.header);
    }
    if (!assembler_.FillMessage(bytes, frame_.payload.span())) {
      // After an earlier frame, the thread has that frame's work to do, and does not wait.
      frame_.has_waited_for_bytes |= is_first_frame && !connection_->HasUnreadBytes();
      return;
    }
    has_header_ = false;
    handler_.HandleFrame(std::exchange(frame_, {}));
  }
}

void FrameChannel::HandleSendProgress() {
  if (*is_open_) handler_.HandleSendProgress();
}

void FrameChannel::HandleClose(absl::Status reason) {
  if (std::exchange(*is_open_, false)) handler_.HandleClose(std::move(reason));
}

}  // namespace sidewinder
