#include "replica/host_connection.h"

#include <algorithm>

#include "base/coverage.h"
#include "fmt/format.h"
#include "spdlog/spdlog.h"

namespace sidewinder {
namespace {

// Above the read and background credits, so that unread replies never hold up the writes of a correct host.
constexpr size_t kStreamPauseBytes = 24 * kMiB;
constexpr size_t kControlPauseBytes = 64 * kKiB;
// Reached only through requests that had been received before the pause.
constexpr size_t kMaxUnsentBytes = 2 * kMaxReplyPayloadSize;
constexpr size_t kMaxConnectionCount = 8192;

}  // namespace

void HostConnection::SendReply(const FrameHeader& request, FrameStatus status, WriteMark mark,
                               Buffer payload) {
  credits_.Release(request);
  FrameHeader reply = request;
  reply.flags |= kReplyFlag;
  reply.status = status;
  reply.server_lag = std::min<int64_t>(GetLag() / kServerLagUnit, UINT8_MAX);
  reply.mark = mark;
  channel_.Send(reply, std::move(payload));
  UpdateReceivePause();
}

void HostConnection::SendError(const FrameHeader& request, FrameStatus status, absl::string_view message) {
  SendReply(request, status, {},
            Buffer::CopyFrom({reinterpret_cast<const uint8_t*>(message.data()), message.size()}));
}

void HostConnection::Close() { std::exchange(close_handler_, nullptr)(); }

void HostConnection::HandleFrame(Frame frame) {
  const FrameHeader& header = frame.header;
  if (header.IsReply()) {
    return HandleClose(absl::InvalidArgumentError(
        fmt::format("frame request_id={} is a reply, expected a request", header.request_id)));
  }
  if (!credits_.CanAcquire(header) ||
      (is_receive_paused_ && channel_.connection().GetUnsentByteCount() > kMaxUnsentBytes)) {
    return HandleClose(
        absl::InvalidArgumentError(fmt::format("frame request_id={} type={} exceeds the connection's credits",
                                               header.request_id, static_cast<int>(header.type))));
  }
  credits_.Acquire(header);
  HandleRequest(std::move(frame));
}

void HostConnection::HandleSendProgress() {
  if (is_receive_paused_) UpdateReceivePause();
}

void HostConnection::HandleClose(absl::Status reason) {
  if (absl::IsInvalidArgument(reason)) spdlog::warn("closing a host connection: {}", reason.ToString());
  Close();
}

void HostConnection::UpdateReceivePause() {
  Connection& connection = channel_.connection();
  const bool must_pause =
      connection.GetUnsentByteCount() > (HasStream() ? kStreamPauseBytes : kControlPauseBytes);
  if (must_pause == is_receive_paused_) return;
  CountRareBranch("replica.receive_pause_changes");
  is_receive_paused_ = must_pause;
  connection.SetReceivePaused(must_pause);
}

void ConnectionTable::AddConnection(std::unique_ptr<HostConnection> connection) {
  if (connections_.size() >= kMaxConnectionCount) {
    // Streams are bounded by the replicas. Of the others, the oldest is the most likely to have no peer.
    const auto oldest = std::ranges::find(connections_, false, &HostConnection::HasStream);
    if (oldest != connections_.end()) (*oldest)->Close();
  }
  const auto position = connections_.insert(connections_.end(), std::move(connection));
  (*position)->close_handler_ = [this, position] { connections_.erase(position); };
}

}  // namespace sidewinder
