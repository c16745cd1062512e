#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <iostream>
#include <nlohmann/json.hpp>

#include "bench/store/benchmark_disk.h"
#include "bench/store/metadata_only_disk.h"
#include "store/run_concurrently.h"

namespace sidewinder {
namespace {

// Writes one block to every extent of every volume. A random order is the worst case for a mount.
void AllocateVolumes(const StoreBenchmarkConfig& config) {
  const auto loop = GetValueOrThrow(UringEventLoop::Create());
  MetadataOnlyDisk disk(*loop, OpenBenchmarkDisk(*loop, config));
  const auto store = OpenStore({*loop, disk, config.volume_count, config.volume_size, true});
  const uint64_t extent_size = ChooseLayout(disk.GetSize()).extent_size;
  std::vector<uint32_t> extents(config.volume_count * config.volume_size / extent_size);
  std::iota(extents.begin(), extents.end(), 0);
  std::ranges::shuffle(extents, std::mt19937_64());
  auto write_block = [&, block = Buffer::AllocateZeroed(kBlockSize)](size_t index, Task done) {
    const uint64_t address = extents[index] * extent_size;
    store->Write(address / config.volume_size + 1, address % config.volume_size, block, {},
                 [done = std::move(done)](absl::Status status) mutable {
                   ThrowIfError(status);
                   done();
                 });
  };
  RunConcurrently(extents.size(), 128, write_block, [&] { loop->Stop(); });
  loop->Run();
  RunLoopFor(*loop, 8s);  // Until the last checkpoint.
}

// Fills the cache of checksums. The reads report damage, since the data was dropped.
void ReadRandomExtents(UringEventLoop& loop, Store& store, const StoreBenchmarkConfig& config,
                       uint64_t extent_size) {
  constexpr size_t kReadCount = 200'000;
  auto read_block = [&, random = std::mt19937_64()](size_t, Task done) mutable {
    const ByteRange range{AlignDown(random() % config.volume_size, extent_size), kBlockSize};
    store.Read(random() % config.volume_count + 1, range, TrafficClass::kGuest,
               [done = std::move(done)](const absl::StatusOr<Buffer>&) mutable { done(); });
  };
  RunConcurrently(kReadCount, 128, read_block, [&] { loop.Stop(); });
  loop.Run();
}

double GetResidentMebibytes() {
  uint64_t total_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> total_page_count >> resident_page_count;
  return static_cast<double>(resident_page_count) * getpagesize() / kMiB;
}

}  // namespace

void RunScaleBenchmark(const StoreBenchmarkConfig& config) {
  // A child process, so that this one measures memory on an unused heap.
  if (fork() == 0) return AllocateVolumes(config);
  if (int status = 0; wait(&status) < 0 || status != 0)
    throw std::runtime_error("allocating the volumes failed");

  const auto loop = GetValueOrThrow(UringEventLoop::Create());
  const auto disk = OpenBenchmarkDisk(*loop, config);
  const double initial_mebibytes = GetResidentMebibytes();
  std::unique_ptr<Store> store;
  nlohmann::ordered_json report;
  report["mount_ms"] = MeasureMilliseconds([&] { store = OpenStore({*loop, *disk}); });
  report["allocated_tb"] = store->GetUsage().allocated_bytes / 1e12;
  report["memory_mib"] = GetResidentMebibytes() - initial_mebibytes;
  ReadRandomExtents(*loop, *store, config, ChooseLayout(disk->GetSize()).extent_size);
  report["memory_with_full_cache_mib"] = GetResidentMebibytes() - initial_mebibytes;
  report["discard_volume_ms"] = MeasureMilliseconds([&] {
    ThrowIfError(AwaitResult(*loop, [&](auto done) {
      store->WriteZeroes(1, {0, config.volume_size}, {}, done);
    }));
  });
  std::cout << report << "\n";
}

}  // namespace sidewinder
