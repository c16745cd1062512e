#pragma once

#include <filesystem>

#include "bench/load/load_config.h"
#include "bench/store/benchmark_layout.h"

namespace sidewinder {

struct StoreBenchmarkConfig {
  // The benchmark creates the sparse file "store-benchmark.disk" here, or reuses it.
  std::filesystem::path directory;
  uint64_t disk_size = 4 * kGiB;
  size_t volume_count = 1;
  uint64_t volume_size = 2 * kGiB;

  std::string layout = "journal";
  // `queue_depth` counts over all volumes, and a `rate` of 0 selects a closed loop.
  LoadConfig load{.rate = 0, .queue_depth = 128, .zero_fraction = 0, .working_set_size = kMaxVolumeSize};
  uint64_t misalignment = 0;  // Added to each offset.
  bool is_sequential = false;
  bool prefills_volumes = false;
  size_t snapshot_count = 0;  // Of each volume. The load runs for `warmup_duration` after each.
  bool has_burst_latency = false;
  Duration warmup_duration = 1s;
  Duration duration = 5s;
};

// Each prints one JSON object per line.
void RunLoadBenchmark(const StoreBenchmarkConfig& config, const LayoutFactory& create_layout);
void RunScaleBenchmark(const StoreBenchmarkConfig& config);
void RunIntentBenchmark(const StoreBenchmarkConfig& config);

// Marks every extent of the empty replicas on a stopped server's disk as allocated and valid, by writing the
// extent table directly. They are unprotected, and still read as zeroes, provided that the file never held
// data. With `fills_checksum_log`, one extent of each sweep group is instead allocated by scattered writes of
// zeroes, which are as many as the disk has extents. That leaves the checksum log at its steady length.
void AllocateReplicasFully(const std::filesystem::path& disk_path,
                           const std::map<ReplicaId, uint64_t>& replica_sizes, bool fills_checksum_log);

// Parses the command line, and returns the exit status.
int RunStoreBenchmark(int argument_count, char** arguments, const LayoutFactories& layouts);

}  // namespace sidewinder
