#include "tests/simulation/world/record_observer.h"

#include <cstring>
#include <map>

namespace sidewinder {
namespace {

// Splits one direction of a control connection into frames. Ignores a stream connection.
class ControlFrameParser {
 public:
  template <typename Handler>
  void ParseBytes(std::span<const uint8_t> bytes, Handler handle_frame) {
    if (is_stream_) return;
    buffer_.append(bytes.begin(), bytes.end());
    for (FrameHeader header; buffer_.size() >= sizeof(header);) {
      std::memcpy(&header, buffer_.data(), sizeof(header));
      is_stream_ = header.type < FrameType::kStoreRecord;
      if (is_stream_ || buffer_.size() < sizeof(header) + header.payload_size) return;
      if (header.type == FrameType::kStoreRecord)
        handle_frame(header, buffer_.substr(sizeof(header), header.payload_size));
      buffer_.erase(0, sizeof(header) + header.payload_size);
    }
  }

 private:
  std::string buffer_;
  bool is_stream_ = false;
};

class RecordObservingConnection final : public Connection, private Connection::Receiver {
 public:
  RecordObservingConnection(std::unique_ptr<Connection> connection,
                            std::function<void(const pb::StoreRecordRequest&)> observer)
      : connection_(std::move(connection)), observer_(std::move(observer)) {}

  void SetReceiver(Connection::Receiver* receiver) override {
    receiver_ = receiver;
    connection_->SetReceiver(receiver == nullptr ? nullptr : this);
  }
  void Send(Buffer buffer) override { SendCopy(buffer.span()); }
  void SendCopy(std::span<const uint8_t> bytes) override {
    reply_parser_.ParseBytes(bytes, [this](const FrameHeader& reply, const std::string&) {
      const auto request = requests_.extract(reply.request_id);
      if (request && reply.status == FrameStatus::kOk) observer_(request.mapped());
    });
    connection_->SendCopy(bytes);
  }
  size_t GetUnsentByteCount() const override { return connection_->GetUnsentByteCount(); }
  void SetReceivePaused(bool paused) override { connection_->SetReceivePaused(paused); }

 private:
  void HandleBytes(std::span<const uint8_t> bytes) override {
    request_parser_.ParseBytes(bytes, [this](const FrameHeader& request, const std::string& payload) {
      requests_[request.request_id].ParseFromString(payload);
    });
    receiver_->HandleBytes(bytes);
  }
  void HandleSendProgress() override { receiver_->HandleSendProgress(); }
  void HandleClose(absl::Status reason) override { receiver_->HandleClose(std::move(reason)); }

  const std::unique_ptr<Connection> connection_;
  const std::function<void(const pb::StoreRecordRequest&)> observer_;
  Connection::Receiver* receiver_ = nullptr;
  ControlFrameParser request_parser_;
  ControlFrameParser reply_parser_;
  std::map<uint32_t, pb::StoreRecordRequest> requests_;  // By request_id.
};

}  // namespace

std::unique_ptr<Connection> ObserveAcknowledgedRecords(
    std::unique_ptr<Connection> connection, std::function<void(const pb::StoreRecordRequest&)> observer) {
  return std::make_unique<RecordObservingConnection>(std::move(connection), std::move(observer));
}

}  // namespace sidewinder
