#include "service/resolving_channel.h"

#include <fmt/format.h>
#include <grpcpp/channel.h>

#include <algorithm>

#include "absl/strings/str_replace.h"
#include "base/thread_start.h"
#include "runtime/tcp_socket.h"

namespace sidewinder {
namespace {

constexpr Duration kMinLookupInterval = 500ms;
constexpr Duration kLookupWaitTime = 20ms;
// Of threads. They cover the 30 s for which glibc waits for three silent name servers by default.
constexpr size_t kMaxLookupCount = 64;

// Returns them as gRPC's scheme "ipv6" lists them, which takes IPv4 addresses in their mapped form.
std::vector<std::string> ListResolvedAddresses(const std::string& address) {
  std::vector<std::string> addresses;
  for (const SocketAddress& entry : ResolveAddress(address).value_or(std::vector<SocketAddress>())) {
    const std::string text = FormatSocketAddress(entry);
    addresses.push_back(entry.storage.ss_family == AF_INET6
                            ? absl::StrReplaceAll(text, {{"%", "%25"}})
                            : "[::ffff:" + absl::StrReplaceAll(text, {{":", "]:"}}));
  }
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

void ResolvingChannel::StartLookup() {
  const MonotonicTime current_time = std::chrono::steady_clock::now();
  if (current_time < next_lookup_time_ || lookups_.size() >= kMaxLookupCount) return;
  next_lookup_time_ = current_time + kMinLookupInterval;
  std::packaged_task<AddressList()> task(std::bind_front(ListResolvedAddresses, address_));
  std::future<AddressList> lookup = task.get_future();
  // Detached, since an unanswered query must not delay the end of the process.
  if (!TryStartDetachedThread(std::move(task)).ok()) return;
  lookup.wait_for(kLookupWaitTime);
  lookups_.push_back(std::move(lookup));
}

std::optional<ResolvingChannel::AddressList> ResolvingChannel::TakeAddresses() {
  std::optional<AddressList> result;
  bool has_older_lookup = false;
  lookups_.remove_if([&](std::future<AddressList>& lookup) {
    if (lookup.wait_for(0s) != std::future_status::ready) {
      has_older_lookup = true;
      return false;
    }
    AddressList addresses = lookup.get();
    has_failed_lookup_ |= addresses.empty() || has_older_lookup;
    if (!addresses.empty()) result = std::move(addresses);
    return true;
  });
  return result;
}

void ResolvingChannel::RefreshAddresses() {
  const std::unique_lock lookup_lock(lookup_mutex_, std::try_to_lock);
  if (!lookup_lock || ParseNumericAddress(address_).ok()) return;
  const bool has_failed = GetChannel()->GetState(/*try_to_connect=*/false) == GRPC_CHANNEL_TRANSIENT_FAILURE;
  if (!has_failed && !channel_addresses_.empty()) return;
  StartLookup();
  const std::optional<AddressList> addresses = TakeAddresses();
  // The first channel may be in a long handshake, unless it waits for a lost query too.
  if (!addresses || (!has_failed && !has_failed_lookup_) ||
      std::ranges::is_permutation(*addresses, channel_addresses_))
    return;
  channel_addresses_ = *addresses;
  // Numeric addresses, since gRPC can queue a new lookup behind one whose query was lost.
  std::shared_ptr<grpc::Channel> channel =
      transport_.CreateChannel(fmt::format("ipv6:{}", fmt::join(*addresses, ",")), peer_name_);
  channel->GetState(/*try_to_connect=*/true);
  const std::lock_guard lock(channel_mutex_);
  channel_.swap(channel);
}

}  // namespace sidewinder
