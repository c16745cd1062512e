#pragma once

#include <mutex>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "controller/node_transport.h"
#include "service/rpc.h"

namespace sidewinder {

// Keeps one gRPC channel per node.
class GrpcNodeTransport final : public NodeTransport {
 public:
  explicit GrpcNodeTransport(const RpcTransport& transport) : transport_(transport) {}

  absl::Status SendCall(const NodeCall& call) override;
  bool IsSecure() const override { return transport_.IsSecure(); }
  bool IsConnected(const Identity& node) override;

  // Makes current and future calls fail.
  void CancelCalls();

 private:
  struct Connection {
    std::string address;
    std::shared_ptr<grpc::Channel> channel;
  };

  std::shared_ptr<grpc::Channel> GetChannel(const Identity& node, const std::string& address);

  const RpcTransport& transport_;
  std::mutex mutex_;
  absl::flat_hash_map<std::pair<Role, std::string>, Connection> connections_;
  absl::flat_hash_set<grpc::ClientContext*> active_contexts_;
  bool is_cancelled_ = false;
};

}  // namespace sidewinder
