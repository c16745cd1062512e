#include "protocol/frame_channel.h"

#include <algorithm>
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

bool FrameChannel::FillFrom(std::span<const uint8_t>& input, std::span<uint8_t> output) {
  const size_t copy_size = std::min(input.size(), output.size() - filled_size_);
  std::copy_n(input.data(), copy_size, output.data() + filled_size_);
  input = input.subspan(copy_size);
  filled_size_ += copy_size;
  if (filled_size_ < output.size()) return false;
  filled_size_ = 0;
  return true;
}

void FrameChannel::HandleBytes(std::span<const uint8_t> bytes) {
  const std::shared_ptr<const bool> is_open = is_open_;
  while (*is_open) {
    if (!has_header_) {
      if (!FillFrom(bytes, GetHeaderBytes(frame_.header))) return;
      if (absl::Status status = ValidateFrameHeader(frame_.header); !status.ok())
        return HandleClose(std::move(status));
      frame_.payload = Buffer::Allocate(frame_.header.payload_size);
      has_header_ = true;
    }
    if (!FillFrom(bytes, frame_.payload.span())) return;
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
