#include "host/address_file.h"

#include <spdlog/spdlog.h>

#include "service/files.h"

namespace sidewinder {

std::shared_ptr<AddressCache> OpenAddressFile(const std::filesystem::path& run_directory) {
  const std::filesystem::path path = run_directory / "resolved_addresses";
  return std::make_shared<AddressCache>(ReadFile(path).value_or(""), [path](const std::string& text) {
    if (const absl::Status status = ReplaceFile(path, text); !status.ok())
      spdlog::warn("a restart will need name resolution: {}", status.ToString());
  });
}

NodeConfig ResolveListenAddresses(NodeConfig node, AddressCache& cache) {
  for (std::string* address : {&node.rpc.listen_address, &node.metrics_address}) {
    if (const AddressCache::Result result = cache.RefreshAddresses(*address); result.ok())
      *address = FormatSocketAddress(result->front());
  }
  return node;
}

}  // namespace sidewinder
