#pragma once

#include <array>
#include <list>
#include <optional>

#include "base/send_window.h"
#include "tests/simulation/simulated/simulated_network.h"

namespace sidewinder {

// The state that the two ends of one connection share. Internal to SimulatedNetwork.
class SimulatedLink : public std::enable_shared_from_this<SimulatedLink> {
 public:
  static constexpr int kClientSide = 0;
  static constexpr int kServerSide = 1;

  SimulatedLink(SimulatedNetwork& network, const std::string& client, const std::string& server);

  std::unique_ptr<Connection> CreateConnection(int side, SimulatedLoop& loop);
  void StartHandshake(DiskId disk_id);

  bool Joins(const std::string& first_node, const std::string& second_node) const;
  // Continues whatever an unreachable node has held up.
  void Retry();
  void Reset(const char* reason);
  // As Reset, but each end notices it by itself.
  void Expire();
  bool IsOpen() const { return sides_[kClientSide].loop != nullptr; }
  void DropAllSegments() { drops_segments_ = true; }
  void LosePower(const std::string& node);

 private:
  class LinkConnection;

  struct Segment {
    std::vector<uint8_t> bytes;  // Empty for the end of the stream.
    size_t delivered_size = 0;
    MonotonicTime arrival_time;
  };
  struct Side {
    std::string node;
    SimulatedLoop* loop = nullptr;  // Null unless this end exists and is open.
    Connection::Receiver* receiver = nullptr;
    std::list<Segment> unsent;
    size_t unsent_size = 0;
    std::list<Segment> inbound;
    size_t inbound_size = 0;
    SendWindow send_window;
    MonotonicTime transmit_end_time;
    bool is_transmit_scheduled = false;
    bool is_delivery_scheduled = false;
    bool is_receive_paused = false;
    bool has_lost_power = false;
  };

  Duration DrawLatency() const;
  bool CanReach(int side) const;
  void FinishHandshake();
  void QueueBytes(int side, std::span<const uint8_t> bytes);
  void ScheduleTransmit(int side);
  void TransmitSegments(int side);
  void ScheduleDelivery(int side);
  void DeliverSegments(int side);
  void QueueEndOfStream(int side);
  void CloseSide(int side);

  SimulatedNetwork& network_;
  Scheduler& scheduler_;
  std::array<Side, 2> sides_;
  std::optional<DiskId> handshake_disk_id_;  // Set until the handshake ends.
  const char* reset_reason_ = nullptr;
  bool drops_segments_ = false;
  bool has_expired_ = false;
};

}  // namespace sidewinder
