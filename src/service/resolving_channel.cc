#include "service/resolving_channel.h"

#include <grpcpp/channel.h>

#include <thread>

#include "base/thread_start.h"
#include "runtime/tcp_socket.h"

namespace sidewinder {
namespace {

constexpr Duration kMinLookupInterval = 500ms;
constexpr Duration kLookupWaitTime = 20ms;

std::set<std::string> ListResolvedAddresses(const std::string& address) {
  std::set<std::string> addresses;
  for (const SocketAddress& entry : ResolveAddress(address).value_or(std::vector<SocketAddress>()))
    addresses.insert(FormatSocketAddress(entry));
  return addresses;
}

}  // namespace

ResolvingChannel::ResolvingChannel(RpcTransport transport, std::string address, std::string peer_name)
    : transport_(std::move(transport)),
      address_(std::move(address)),
      peer_name_(std::move(peer_name)),
      channel_(transport_.CreateChannel(address_, peer_name_)) {}

std::shared_ptr<grpc::Channel> ResolvingChannel::GetChannel() const {
  const std::lock_guard lock(channel_mutex_);
  return channel_;
}

void ResolvingChannel::RefreshIfFailed() {
  const std::unique_lock lookup_lock(lookup_mutex_, std::try_to_lock);
  if (!lookup_lock || ParseNumericAddress(address_).ok() ||
      GetChannel()->GetState(/*try_to_connect=*/false) != GRPC_CHANNEL_TRANSIENT_FAILURE)
    return;
  if (!lookup_.valid()) {
    if (std::chrono::steady_clock::now() < next_lookup_time_) return;
    next_lookup_time_ = std::chrono::steady_clock::now() + kMinLookupInterval;
    std::packaged_task<AddressSet()> task(std::bind_front(ListResolvedAddresses, address_));
    std::future<AddressSet> lookup = task.get_future();
    // Detached, since an unanswered query must not delay the end of the process.
    if (!TryStartDetachedThread(std::move(task)).ok()) return;
    lookup_ = std::move(lookup);
  }
  if (lookup_.wait_for(kLookupWaitTime) != std::future_status::ready) return;
  const AddressSet addresses = lookup_.get();
  // The old channel still has the last addresses that resolved, and may be in a long handshake.
  if (std::exchange(last_addresses_, addresses) == addresses || addresses.empty()) return;
  std::shared_ptr<grpc::Channel> channel = transport_.CreateChannel(address_, peer_name_);
  channel->GetState(/*try_to_connect=*/true);
  const std::lock_guard lock(channel_mutex_);
  channel_.swap(channel);
}

}  // namespace sidewinder
