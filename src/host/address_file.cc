#include "host/address_file.h"

#include <spdlog/spdlog.h>

#include <future>
#include <thread>

#include "base/thread_start.h"
#include "service/files.h"

namespace sidewinder {

std::shared_ptr<AddressCache> OpenAddressFile(const std::filesystem::path& run_directory) {
  const std::filesystem::path path = run_directory / "resolved_addresses";
  return std::make_shared<AddressCache>(ReadFile(path).value_or(""), [path](const std::string& text) {
    if (const absl::Status status = ReplaceFile(path, text); !status.ok())
      spdlog::warn("a restart will need name resolution: {}", status.ToString());
  });
}

NodeConfig ResolveListenAddresses(NodeConfig node, const std::shared_ptr<AddressCache>& cache) {
  constexpr Duration kRefreshTimeout = 500ms;
  for (std::string* address : {&node.rpc.listen_address, &node.metrics_address}) {
    std::packaged_task<AddressCache::Result()> task(
        std::bind_front(&AddressCache::RefreshAddresses, cache, *address));
    const std::future<AddressCache::Result> lookup = task.get_future();
    const bool is_cached = cache->FindAddresses(*address).ok();
    if (TryStartDetachedThread(std::move(task)).ok() &&
        lookup.wait_for(kRefreshTimeout) != std::future_status::ready && !is_cached)
      lookup.wait();
    if (const AddressCache::Result result = cache->FindAddresses(*address); result.ok())
      *address = FormatSocketAddress(result->front());
  }
  return node;
}

}  // namespace sidewinder
