#include "tests/simulation/simulated/simulated_network.h"

#include <gtest/gtest.h>

#include <numeric>
#include <optional>

namespace sidewinder {
namespace {

struct Peer : Connection::Receiver {
  void AdoptConnection(std::unique_ptr<Connection> new_connection) {
    connection = std::move(new_connection);
    connection->SetReceiver(this);
  }
  void HandleBytes(std::span<const uint8_t> bytes) override {
    received.insert(received.end(), bytes.begin(), bytes.end());
  }
  void HandleClose(absl::Status) override { connection.reset(); }

  std::unique_ptr<Connection> connection;
  std::vector<uint8_t> received;
};

class SimulatedNetworkTest : public testing::Test {
 protected:
  SimulatedNetworkTest() {
    std::iota(message_.begin(), message_.end(), 0);
    server_node_.emplace(network_, server_loop_, "server");
    server_node_->Listen([this](DiskId, auto connection) { server_.AdoptConnection(std::move(connection)); });
    Connect();
  }

  void Connect() {
    client_.AdoptConnection(client_node_.Connect({.address = "server:7000"}));
    scheduler_.RunFor(1s);
  }

  void SendMessage() {
    client_.connection->SendCopy(message_);
    scheduler_.RunFor(1s);
  }

  Scheduler scheduler_;
  SimulatedNetwork network_{scheduler_};
  SimulatedLoop client_loop_{scheduler_};
  SimulatedLoop server_loop_{scheduler_};
  NetworkNode client_node_{network_, client_loop_, "client"};
  std::optional<NetworkNode> server_node_;
  Peer client_;
  Peer server_;
  std::vector<uint8_t> message_ = std::vector<uint8_t>(100'000);
};

TEST_F(SimulatedNetworkTest, PausedReceiverCausesBackPressure) {
  network_.options().window_bytes = 1000;
  server_.connection->SetReceivePaused(true);
  SendMessage();
  EXPECT_EQ(client_.connection->GetUnsentByteCount(), 99'000);
  server_.connection->SetReceivePaused(false);
  scheduler_.RunFor(1s);
  EXPECT_EQ(server_.received, message_);
}

TEST_F(SimulatedNetworkTest, BandwidthDelaysDelivery) {
  network_.options().bytes_per_second = 80'000;
  SendMessage();
  EXPECT_LT(server_.received.size(), message_.size());
  scheduler_.RunFor(300ms);
  EXPECT_EQ(server_.received, message_);
}

TEST_F(SimulatedNetworkTest, BlockedBytesArriveAfterTheSenderCrashed) {
  network_.SetBlocked("client", "server", true);
  server_.connection->SendCopy(message_);
  SendMessage();
  EXPECT_EQ(client_.received, message_);
  client_loop_.Crash();
  client_.connection.reset();
  scheduler_.RunFor(1s);
  EXPECT_TRUE(server_.received.empty());
  network_.SetBlocked("client", "server", false);
  scheduler_.RunFor(1s);
  EXPECT_EQ(server_.received, message_);
  EXPECT_EQ(server_.connection, nullptr);
}

TEST_F(SimulatedNetworkTest, ResetClosesBothEnds) {
  network_.ResetConnections("server", "client");
  scheduler_.RunFor(1s);
  EXPECT_EQ(client_.connection, nullptr);
  EXPECT_EQ(server_.connection, nullptr);
}

TEST_F(SimulatedNetworkTest, RefusesWithoutListener) {
  server_node_.reset();
  Connect();
  EXPECT_EQ(client_.connection, nullptr);
}

TEST_F(SimulatedNetworkTest, PowerLossIsSilentUntilTheNodeReturns) {
  server_node_->LosePower();
  server_.connection.reset();
  server_node_.reset();
  SendMessage();
  EXPECT_NE(client_.connection, nullptr);
  server_node_.emplace(network_, server_loop_, "server");
  scheduler_.RunFor(1s);
  EXPECT_EQ(client_.connection, nullptr);
}

}  // namespace
}  // namespace sidewinder
