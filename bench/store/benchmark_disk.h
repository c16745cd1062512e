#pragma once

#include "bench/store/store_benchmark.h"
#include "disk/file_disk.h"

namespace sidewinder {

inline std::filesystem::path GetDiskPath(const StoreBenchmarkConfig& config) {
  return config.directory / "store-benchmark.disk";
}

inline std::unique_ptr<Disk> OpenBenchmarkDisk(UringEventLoop& loop, const StoreBenchmarkConfig& config) {
  ThrowIfError(CreateSparseFile(GetDiskPath(config), config.disk_size));
  return CreateFileDisk(loop, GetValueOrThrow(OpenDiskFile(GetDiskPath(config))));
}

template <typename Function>
double MeasureMilliseconds(Function function) {
  const MonotonicTime start_time = std::chrono::steady_clock::now();
  function();
  return ToMilliseconds(std::chrono::steady_clock::now() - start_time);
}

}  // namespace sidewinder
