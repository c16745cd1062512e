#pragma once

#include <future>
#include <mutex>
#include <set>

#include "service/rpc.h"

namespace sidewinder {

// A gRPC channel to HOST:PORT that notices when HOST resolves again, or to other addresses. gRPC alone backs
// off for up to 120 s, and has no setting for that. Thread-safe.
class ResolvingChannel {
 public:
  ResolvingChannel(RpcTransport transport, std::string address, std::string peer_name);

  std::shared_ptr<grpc::Channel> GetChannel() const;

  // If the channel has failed, looks up its name in the background, and replaces the channel once the result
  // has changed. Blocks for at most 20 ms.
  void RefreshIfFailed();

 private:
  using AddressSet = std::set<std::string>;  // Empty after a failed lookup.

  const RpcTransport transport_;
  const std::string address_;
  const std::string peer_name_;

  mutable std::mutex channel_mutex_;
  std::shared_ptr<grpc::Channel> channel_;

  std::mutex lookup_mutex_;
  std::future<AddressSet> lookup_;
  MonotonicTime next_lookup_time_;
  AddressSet last_addresses_;
};

}  // namespace sidewinder
