#include "tests/simulation/world/reply_observer.h"

#include <cstring>
#include <map>

namespace sidewinder {
namespace {

// Splits one direction of a connection into frames. Drops the payloads that no observer needs.
class FrameParser {
 public:
  template <typename Handler>
  void ParseBytes(std::span<const uint8_t> bytes, Handler handle_frame) {
    while (!bytes.empty()) {
      const size_t size = std::min(bytes.size(), remaining_size_);
      if (!is_in_payload_ || NeedsPayload()) buffer_.append(bytes.begin(), bytes.begin() + size);
      bytes = bytes.subspan(size);
      remaining_size_ -= size;
      if (remaining_size_ == 0 && !std::exchange(is_in_payload_, true)) {
        std::memcpy(&header_, buffer_.data(), sizeof(header_));
        buffer_.clear();
        remaining_size_ = header_.payload_size;
      }
      if (remaining_size_ > 0) continue;
      is_in_payload_ = false;
      remaining_size_ = sizeof(header_);
      handle_frame(header_, std::exchange(buffer_, {}));
    }
  }

 private:
  bool NeedsPayload() const {
    if (header_.IsReply()) return header_.status == FrameStatus::kDamaged;
    return header_.type == FrameType::kOpen || header_.type == FrameType::kStoreRecord;
  }

  FrameHeader header_;
  std::string buffer_;
  size_t remaining_size_ = sizeof(FrameHeader);
  bool is_in_payload_ = false;
};

class ObservingConnection final : public Connection, private Connection::Receiver {
 public:
  ObservingConnection(std::unique_ptr<Connection> connection, ReplyObservers observers)
      : connection_(std::move(connection)), observers_(std::move(observers)) {}

  void SetReceiver(Connection::Receiver* receiver) override {
    receiver_ = receiver;
    connection_->SetReceiver(receiver == nullptr ? nullptr : this);
  }
  void Send(Buffer buffer) override { SendCopy(buffer.span()); }
  void SendCopy(std::span<const uint8_t> bytes) override {
    reply_parser_.ParseBytes(bytes, [this](const FrameHeader& reply, const std::string& payload) {
      if (reply.IsWrite() || reply.type == FrameType::kRead || reply.type == FrameType::kHash) {
        const std::span bytes(reinterpret_cast<const uint8_t*>(payload.data()), payload.size());
        observers_.handle_data_reply(open_request_.stream().replica_id(),
                                     {reply, bytes.empty() ? Buffer() : Buffer::CopyFrom(bytes)});
      } else if (reply.type == FrameType::kStoreRecord) {
        const auto request = requests_.extract(reply.request_id);
        if (request && reply.status == FrameStatus::kOk) observers_.handle_stored_record(request.mapped());
      }
    });
    connection_->SendCopy(bytes);
  }
  size_t GetUnsentByteCount() const override { return connection_->GetUnsentByteCount(); }
  void SetReceivePaused(bool paused) override { connection_->SetReceivePaused(paused); }

 private:
  void HandleBytes(std::span<const uint8_t> bytes) override {
    request_parser_.ParseBytes(bytes, [this](const FrameHeader& request, const std::string& payload) {
      if (observers_.handle_request) observers_.handle_request(request);
      if (request.type == FrameType::kOpen) open_request_.ParseFromString(payload);
      if (request.type == FrameType::kStoreRecord) requests_[request.request_id].ParseFromString(payload);
    });
    receiver_->HandleBytes(bytes);
  }
  size_t GetMissingByteCount() const override { return receiver_->GetMissingByteCount(); }
  void HandleSendProgress() override { receiver_->HandleSendProgress(); }
  void HandleClose(absl::Status reason) override { receiver_->HandleClose(std::move(reason)); }

  const std::unique_ptr<Connection> connection_;
  const ReplyObservers observers_;
  Connection::Receiver* receiver_ = nullptr;
  FrameParser request_parser_;
  FrameParser reply_parser_;
  pb::OpenRequest open_request_;
  std::map<uint32_t, pb::StoreRecordRequest> requests_;  // By request_id.
};

}  // namespace

std::unique_ptr<Connection> ObserveReplies(std::unique_ptr<Connection> connection, ReplyObservers observers) {
  return std::make_unique<ObservingConnection>(std::move(connection), std::move(observers));
}

}  // namespace sidewinder
