#pragma once

#include <array>
#include <list>
#include <memory>
#include <optional>

#include "base/sequence_map.h"
#include "mirror/detection/running_clock.h"
#include "protocol/credits.h"
#include "protocol/frame_channel.h"

namespace sidewinder {

using ReplyCallback = absl::AnyInvocable<void(const FrameHeader& request, Frame reply)>;

// True for the reply that a request gets when its connection ends. The request may still take effect.
inline bool IsDisconnected(const Frame& reply) { return reply.header.status == FrameStatus::kUnavailable; }
inline bool IsSuccessful(const Frame& reply) { return reply.header.status == FrameStatus::kOk; }

// The client side of one connection: sends requests in order within their credits, and matches replies.
class RequestChannel final : private FrameChannel::Handler {
 public:
  // Either method may destroy the channel.
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void HandleReply(const FrameHeader& request, Frame reply, ReplyCallback callback) = 0;
    virtual void Disconnect(absl::Status reason) = 0;
  };

  RequestChannel(std::unique_ptr<Connection> connection, const RunningClock& clock, Owner& owner);

  // Returns false if Send would queue the request.
  bool HasCredit(const FrameHeader& header) const;
  void Send(FrameHeader header, Buffer payload, ReplyCallback callback);

  // Returns the send time of the oldest unanswered request, or MonotonicTime::max().
  MonotonicTime GetOldestSendTime(CreditClass credit_class) const;
  // Returns the sequence of the oldest unanswered write, or 0.
  uint64_t GetOldestWriteSequence() const;
  MonotonicTime GetHandshakeProgressTime() { return channel_.connection().GetHandshakeProgressTime(); }
  int CountSentRequests(CreditClass credit_class) const {
    return queues_[static_cast<size_t>(credit_class)].sent.size();
  }

  // Answers every request as disconnected. The channel must then be destroyed.
  void FailRequests();

 private:
  struct Request {
    FrameHeader header;
    Buffer payload;
    ReplyCallback callback;
    MonotonicTime send_time;
  };
  struct RequestQueue {
    SequenceMap<Request> sent;
    std::list<std::unique_ptr<Request>> unsent;
  };

  void Transmit(std::unique_ptr<Request> request);
  void HandleHeader(const FrameHeader& header) override;
  void HandleFrame(Frame reply) override;
  void HandleClose(absl::Status reason) override;

  const RunningClock& clock_;
  Owner& owner_;
  FrameChannel channel_;
  Credits credits_;
  std::array<RequestQueue, kCreditClassCount> queues_;
  // A request's key is a multiple of kCreditClassCount plus its class. request_id is the key's lower 32 bits.
  uint64_t next_key_ = 0;
  MonotonicTime background_header_time_;  // Of the last reply to a background request.
};

}  // namespace sidewinder
