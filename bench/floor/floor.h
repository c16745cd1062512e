#pragma once

#include <filesystem>
#include <vector>

// The least work that a mirrored, encrypted, durable volume needs, as a reference for CPU time: receive,
// encrypt, mirror, write once and reply. It has no journal, checksums, ordering, timeouts or authentication,
// and aborts on any error.
namespace sidewinder::cpu_floor {

// Writes its loopback port to `port_path`. Never returns.
void RunServer(const std::filesystem::path& port_path, const std::vector<std::filesystem::path>& disk_paths,
               uint64_t volume_size, int thread_count);

// Reads server0.port and server1.port in `directory`, and creates INDEX.nbd there. Never returns.
void RunHost(const std::filesystem::path& directory, const std::vector<uint16_t>& volume_indexes,
             uint64_t volume_size);

}  // namespace sidewinder::cpu_floor
