#pragma once

#include <future>
#include <list>
#include <mutex>
#include <optional>
#include <vector>

#include "service/rpc.h"

namespace sidewinder {

// A gRPC channel to HOST:PORT that notices when HOST resolves again, or to other addresses. gRPC alone backs
// off for up to 120 s, waits for each lost query, and has no setting for either. Thread-safe.
class ResolvingChannel {
 public:
  ResolvingChannel(RpcTransport transport, std::string address, std::string peer_name);

  std::shared_ptr<grpc::Channel> GetChannel() const;

  // Call while the channel is not connected. Looks up its name in the background, and replaces the channel
  // once the result has changed. Blocks for at most 20 ms.
  void RefreshAddresses();

 private:
  using AddressList = std::vector<std::string>;  // Empty after a failed lookup.

  void StartLookup();
  // Removes the lookups that have ended, and returns the result of the newest successful one.
  std::optional<AddressList> TakeAddresses();

  const RpcTransport transport_;
  const std::string address_;
  const std::string peer_name_;

  mutable std::mutex channel_mutex_;
  std::shared_ptr<grpc::Channel> channel_;

  std::mutex lookup_mutex_;
  std::list<std::future<AddressList>> lookups_;  // Oldest first. They overlap if queries are lost.
  MonotonicTime next_lookup_time_;
  bool has_failed_lookup_ = false;  // Or one that a later lookup has overtaken.
  AddressList channel_addresses_;   // Empty for the first channel, which gRPC resolves.
};

}  // namespace sidewinder
