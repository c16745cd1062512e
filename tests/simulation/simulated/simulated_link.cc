#include "tests/simulation/simulated/simulated_link.h"

#include <algorithm>

namespace sidewinder {
namespace {

constexpr size_t kMaxSegmentSize = 64 * kKiB;
constexpr Duration kMinRetransmissionTimeout = 200ms;
constexpr Duration kKeepaliveInterval = 3s;  // Shorter than the real one, to keep runs short.

}  // namespace

class SimulatedLink::LinkConnection final : public Connection {
 public:
  LinkConnection(std::shared_ptr<SimulatedLink> link, int side) : link_(std::move(link)), side_(side) {}
  ~LinkConnection() override { link_->CloseSide(side_); }

  void SetReceiver(Receiver* receiver) override {
    link_->sides_[side_].receiver = receiver;
    link_->ScheduleDelivery(side_);
  }

  void Send(Buffer buffer) override { SendCopy(buffer.span()); }
  void SendCopy(std::span<const uint8_t> bytes) override { link_->QueueBytes(side_, bytes); }
  size_t GetUnsentByteCount() const override { return link_->sides_[side_].unsent_size; }

  void SetReceivePaused(bool paused) override {
    link_->sides_[side_].is_receive_paused = paused;
    link_->ScheduleDelivery(side_);
  }

  MonotonicTime GetHandshakeProgressTime() const override {
    return link_->network_.options_.has_handshake_backlog ? link_->sides_[side_].loop->GetTime()
                                                          : MonotonicTime{};
  }

 private:
  const std::shared_ptr<SimulatedLink> link_;
  const int side_;
};

SimulatedLink::SimulatedLink(SimulatedNetwork& network, const std::string& client, const std::string& server)
    : network_(network), scheduler_(network.scheduler_), sides_{{{.node = client}, {.node = server}}} {}

std::unique_ptr<Connection> SimulatedLink::CreateConnection(int side, SimulatedLoop& loop) {
  sides_[side].loop = &loop;
  return std::make_unique<LinkConnection>(shared_from_this(), side);
}

bool SimulatedLink::Joins(const std::string& first_node, const std::string& second_node) const {
  return std::minmax(first_node, second_node) == std::minmax(sides_[0].node, sides_[1].node);
}

Duration SimulatedLink::DrawLatency() const {
  const SimulatedNetworkOptions& options = network_.options_;
  SeededRandom& random = scheduler_.random();
  Duration latency = random.DrawDuration(options.min_latency, options.max_latency);
  const bool is_lossy = options.lossy_node.empty() || sides_[kServerSide].node == options.lossy_node;
  const double loss_probability = is_lossy ? options.loss_probability : 0;
  for (Duration timeout = kMinRetransmissionTimeout; random.DrawBool(loss_probability); timeout *= 2)
    latency += timeout;
  latency = std::min(latency, SimulatedNetwork::kMaxDelay);
  if (options.observe_latency) options.observe_latency(sides_[0].node, sides_[1].node, latency);
  return latency;
}

bool SimulatedLink::CanReach(int side) const {
  if (has_expired_) return true;
  return !drops_segments_ && network_.IsReachable(sides_[1 - side].node, sides_[side].node);
}

void SimulatedLink::StartHandshake(DiskId disk_id) {
  handshake_disk_id_ = disk_id;
  sides_[kClientSide].loop->ScheduleIo(3 * DrawLatency(),
                                       [link = shared_from_this()] { link->FinishHandshake(); });
}

void SimulatedLink::FinishHandshake() {
  if (!handshake_disk_id_ || !CanReach(kClientSide) || !CanReach(kServerSide)) return;
  const auto entry = network_.nodes_.find(sides_[kServerSide].node);
  if (entry == network_.nodes_.end() || !entry->second->accept_handler_) return Reset("connection refused");
  NetworkNode* node = entry->second;
  node->loop_.ScheduleIo(
      0s, node->scope_.Bind([node, disk_id = *handshake_disk_id_,
                             connection = CreateConnection(kServerSide, node->loop_)]() mutable {
        node->accept_handler_(disk_id, std::move(connection));
      }));
  handshake_disk_id_.reset();
  ScheduleTransmit(kClientSide);
}

void SimulatedLink::Retry() {
  if (handshake_disk_id_) return StartHandshake(*handshake_disk_id_);
  for (const int side : {kClientSide, kServerSide}) {
    ScheduleDelivery(side);
    if (sides_[side].has_lost_power && CanReach(side) && CanReach(1 - side))
      scheduler_.Schedule(kKeepaliveInterval,
                          [link = shared_from_this()] { link->Reset("connection reset by peer"); });
  }
}

void SimulatedLink::Reset(const char* reason) {
  if (reset_reason_ != nullptr) return;
  reset_reason_ = reason;
  handshake_disk_id_.reset();
  for (const int side : {kClientSide, kServerSide}) {
    sides_[side].inbound.clear();
    QueueEndOfStream(side);
  }
}

void SimulatedLink::Expire() {
  has_expired_ = true;
  Reset("connection timed out");
  Retry();
}

void SimulatedLink::LosePower(const std::string& node) {
  for (Side& side : sides_) side.has_lost_power |= side.node == node && side.loop != nullptr;
}

void SimulatedLink::QueueBytes(int side, std::span<const uint8_t> bytes) {
  Side& sender = sides_[side];
  const size_t segment_size = std::min(kMaxSegmentSize, network_.options_.window_bytes);
  sender.unsent_size += bytes.size();
  while (!bytes.empty()) {
    if (sender.unsent.empty() || sender.unsent.back().bytes.size() >= segment_size)
      sender.unsent.emplace_back();
    std::vector<uint8_t>& output = sender.unsent.back().bytes;
    const size_t copy_size = std::min(bytes.size(), segment_size - output.size());
    output.insert(output.end(), bytes.data(), bytes.data() + copy_size);
    bytes = bytes.subspan(copy_size);
  }
  ScheduleTransmit(side);
}

void SimulatedLink::ScheduleTransmit(int side) {
  Side& sender = sides_[side];
  if (sender.loop == nullptr || sender.unsent.empty() || handshake_disk_id_) return;
  if (std::exchange(sender.is_transmit_scheduled, true)) return;
  sender.loop->Post([link = shared_from_this(), side] { link->TransmitSegments(side); });
}

void SimulatedLink::TransmitSegments(int side) {
  Side& sender = sides_[side];
  Side& peer = sides_[1 - side];
  sender.is_transmit_scheduled = false;
  if (sender.loop == nullptr || reset_reason_ != nullptr) return;
  const SimulatedNetworkOptions& options = network_.options_;
  const size_t previous_unsent_size = sender.unsent_size;
  // A full window stands for the receive buffer too, which a send window does not limit.
  const auto has_room = [&] {
    const bool has_queue = sender.send_window.size() < SendWindow::kMaxSize;
    return peer.inbound_size <
           (has_queue ? std::min(options.window_bytes, sender.send_window.size()) : options.window_bytes);
  };
  while (!sender.unsent.empty() && has_room()) {
    Segment& segment = sender.unsent.front();
    sender.transmit_end_time = std::max(sender.transmit_end_time, scheduler_.GetTime());
    if (options.bytes_per_second != 0)
      sender.transmit_end_time += Duration(1s) * segment.bytes.size() / options.bytes_per_second;
    const MonotonicTime queue_end_time =
        network_.QueueSegment(sender.node, peer.node, segment.bytes.size(), sender.transmit_end_time);
    segment.arrival_time = queue_end_time + DrawLatency();
    if (sender.send_window.RecordSend(segment.bytes.size(), scheduler_.GetTime()))
      sender.send_window.Adjust(queue_end_time - sender.transmit_end_time, scheduler_.GetTime());
    sender.loop->ChargeTransfer(segment.bytes.size());
    sender.unsent_size -= segment.bytes.size();
    peer.inbound_size += segment.bytes.size();
    peer.inbound.splice(peer.inbound.end(), sender.unsent, sender.unsent.begin());
  }
  ScheduleDelivery(1 - side);
  if (sender.unsent_size < previous_unsent_size && sender.receiver != nullptr)
    sender.receiver->HandleSendProgress();
}

void SimulatedLink::ScheduleDelivery(int side) {
  Side& target = sides_[side];
  if (target.inbound.empty() || !CanReach(side)) return;
  if (target.has_lost_power && CanReach(1 - side)) return Reset("connection reset by peer");
  if (target.loop == nullptr || target.receiver == nullptr) return;
  if (target.is_receive_paused && !target.inbound.front().bytes.empty()) return;
  if (std::exchange(target.is_delivery_scheduled, true)) return;
  target.loop->ScheduleIo(target.inbound.front().arrival_time - scheduler_.GetTime(),
                          [link = shared_from_this(), side] {
                            link->DeliverSegments(side);
                            link->sides_[side].is_delivery_scheduled = false;
                            link->ScheduleDelivery(side);
                            link->ScheduleTransmit(1 - side);
                          });
}

void SimulatedLink::DeliverSegments(int side) {
  Side& target = sides_[side];
  if (target.loop == nullptr) return;
  // As in SocketConnection, one iteration of a server receives the rest of the current message and one batch.
  // A client has no such limit, since the model has none for the writes that it sends meanwhile.
  size_t remaining_size =
      side == kServerSide ? target.receiver->GetMissingByteCount() + EventLoop::kMaxBatchSize : SIZE_MAX;
  while (target.loop != nullptr && !target.inbound.empty() && CanReach(side) &&
         target.inbound.front().arrival_time <= scheduler_.GetTime()) {
    Segment& segment = target.inbound.front();
    if (segment.bytes.empty()) {
      target.loop = nullptr;
      return target.receiver->HandleClose(
          absl::UnavailableError(reset_reason_ != nullptr ? reset_reason_ : "connection closed by peer"));
    }
    if (target.is_receive_paused) return;
    if (remaining_size == 0) {
      segment.arrival_time = scheduler_.GetTime() + 1ns;
      return;
    }
    std::span<const uint8_t> bytes = std::span(segment.bytes).subspan(segment.delivered_size);
    bytes = bytes.first(std::min(bytes.size(), remaining_size));
    if (scheduler_.random().DrawBool(network_.options_.split_probability))
      bytes = bytes.first(scheduler_.random().DrawInteger(1, bytes.size()));
    remaining_size -= bytes.size();
    segment.delivered_size += bytes.size();
    target.inbound_size -= bytes.size();
    target.loop->ChargeTransfer(bytes.size());
    std::list<Segment> finished;  // Keeps `bytes` valid during the call.
    if (segment.delivered_size == segment.bytes.size())
      finished.splice(finished.end(), target.inbound, target.inbound.begin());
    target.receiver->HandleBytes(bytes);
  }
}

void SimulatedLink::QueueEndOfStream(int side) {
  sides_[side].inbound.push_back({.arrival_time = scheduler_.GetTime() + DrawLatency()});
  ScheduleDelivery(side);
}

void SimulatedLink::CloseSide(int side) {
  sides_[side].loop = nullptr;
  handshake_disk_id_.reset();
  if (!sides_[side].has_lost_power) QueueEndOfStream(1 - side);
}

}  // namespace sidewinder
