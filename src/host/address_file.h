#pragma once

#include <filesystem>
#include <memory>

#include "runtime/address_cache.h"
#include "service/node_config.h"

// Keeps the names that a host has resolved in its run_directory, so that a restart needs no name resolution.
namespace sidewinder {

std::shared_ptr<AddressCache> OpenAddressFile(const std::filesystem::path& run_directory);

// Returns `node` with numeric listen and metrics addresses, where `cache` can resolve them. Waits only
// briefly for the lookup of a cached name.
NodeConfig ResolveListenAddresses(NodeConfig node, const std::shared_ptr<AddressCache>& cache);

}  // namespace sidewinder
