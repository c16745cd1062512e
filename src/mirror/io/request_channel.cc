#include "mirror/io/request_channel.h"

#include "fmt/format.h"

namespace sidewinder {
namespace {

size_t GetQueueIndex(const FrameHeader& header) { return static_cast<size_t>(GetCreditClass(header)); }

bool IsValidReply(const FrameHeader& request, const Frame& reply) {
  if (!reply.header.IsReply() || reply.header.type != request.type) return false;
  if (!IsSuccessful(reply) || request.IsProtection()) return true;
  if (request.type == FrameType::kRead) return reply.payload.size() == request.length;
  if (request.type == FrameType::kHash)
    return reply.payload.size() == request.length / kBlockSize * kBlockHashSize;
  return true;
}

}  // namespace

RequestChannel::RequestChannel(std::unique_ptr<Connection> connection, const RunningClock& clock,
                               Owner& owner)
    : clock_(clock), owner_(owner), channel_(std::move(connection), *this) {}

bool RequestChannel::HasCredit(const FrameHeader& header) const {
  return queues_[GetQueueIndex(header)].unsent.empty() && credits_.CanAcquire(header);
}

void RequestChannel::Send(FrameHeader header, Buffer payload, ReplyCallback callback) {
  std::unique_ptr<Request> request(
      new Request{header, std::move(payload), std::move(callback), clock_.GetTime()});
  if (HasCredit(header)) return Transmit(std::move(request));
  queues_[GetQueueIndex(header)].unsent.push_back(std::move(request));
}

void RequestChannel::Transmit(std::unique_ptr<Request> request) {
  const size_t queue_index = GetQueueIndex(request->header);
  const uint64_t key = next_key_ + queue_index;
  next_key_ += kCreditClassCount;
  request->header.request_id = static_cast<uint32_t>(key);
  credits_.Acquire(request->header);
  channel_.Send(request->header, std::move(request->payload));
  queues_[queue_index].sent.Append(key, std::move(request));
}

MonotonicTime RequestChannel::GetOldestSendTime(CreditClass credit_class) const {
  const auto& sent = queues_[static_cast<size_t>(credit_class)].sent;
  return sent.empty() ? MonotonicTime::max() : sent.front().second->send_time;
}

uint64_t RequestChannel::GetOldestWriteSequence() const {
  const auto& sent = queues_[static_cast<size_t>(CreditClass::kWrite)].sent;
  return sent.empty() ? 0 : sent.front().second->header.sequence;
}

void RequestChannel::HandleHeader(const FrameHeader& header) {
  if (header.request_id % kCreditClassCount == static_cast<size_t>(CreditClass::kBackground))
    background_header_time_ = clock_.GetTime();
}

void RequestChannel::HandleFrame(Frame reply) {
  const uint64_t key = next_key_ - static_cast<uint32_t>(next_key_ - reply.header.request_id);
  RequestQueue& queue = queues_[key % kCreditClassCount];
  if (const Request* match = queue.sent.Find(key); match == nullptr || !IsValidReply(match->header, reply))
      [[unlikely]] {
    return owner_.Disconnect(absl::InvalidArgumentError(
        fmt::format("reply with request_id={} matches no request", reply.header.request_id)));
  }
  const std::unique_ptr<Request> request = queue.sent.Extract(key);
  // Otherwise the duration is the CPU time of this thread, and not the time of the link.
  if (reply.has_waited_for_bytes && GetCreditClass(request->header) == CreditClass::kBackground)
    reply.receive_duration = clock_.GetTime() - background_header_time_;
  credits_.Release(request->header);
  while (!queue.unsent.empty() && credits_.CanAcquire(queue.unsent.front()->header)) {
    Transmit(std::move(queue.unsent.front()));
    queue.unsent.pop_front();
  }
  owner_.HandleReply(request->header, std::move(reply), std::move(request->callback));
}

void RequestChannel::HandleClose(absl::Status reason) { owner_.Disconnect(std::move(reason)); }

void RequestChannel::FailRequests() {
  const auto fail_request = [](Request& request) {
    request.callback(request.header,
                     {{.type = request.header.type, .status = FrameStatus::kUnavailable}, {}});
  };
  for (RequestQueue& queue : queues_) {
    for (auto& [key, request] : queue.sent) fail_request(*request);
    for (const auto& request : queue.unsent) fail_request(*request);
  }
}

}  // namespace sidewinder
