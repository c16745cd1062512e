#include "frontend/vhost_user/shared_mapping.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <string>
#include <thread>

#include "base/time.h"

namespace sidewinder::vhost_user {
namespace {

Duration ReadThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

bool IsFileMapped(const std::string& name) {
  std::ifstream mappings("/proc/self/maps");
  for (std::string line; std::getline(mappings, line);) {
    if (line.find(name) != std::string::npos) return true;
  }
  return false;
}

TEST(SharedMappingTest, LastReferenceDoesNotFreeThePagesOnItsOwnThread) {
  constexpr uint64_t kSize = 512 * kMiB;
  const std::string name = "exited-guest";
  FileDescriptor file(memfd_create(name.c_str(), MFD_CLOEXEC));
  ASSERT_EQ(ftruncate(file.get(), kSize), 0);
  SharedMapping mapping = MapFileRegion(file, {.size = kSize}).value();
  file = {};
  for (uint64_t offset = 0; offset < kSize; offset += kBlockSize) mapping.bytes[offset] = 1;
  ASSERT_TRUE(IsFileMapped(name));

  const Duration start_time = ReadThreadCpuTime();
  mapping = {};
  EXPECT_LT((ReadThreadCpuTime() - start_time) / 1us, 15'000);  // Freeing takes about 150 ms.
  for (int attempt = 0; attempt < 3000 && IsFileMapped(name); ++attempt) std::this_thread::sleep_for(10ms);
  EXPECT_FALSE(IsFileMapped(name));
}

TEST(SharedMappingTest, TouchedPagesBeyondTheLimitLeaveThePageTable) {
  constexpr uint64_t kSize = 16 * kMiB;
  const auto read_resident_size = [] {
    uint64_t page_count = 0;
    std::ifstream("/proc/self/statm") >> page_count >> page_count >> page_count;
    return page_count * kBlockSize;
  };
  // Mappings of one file need no further memory.
  const FileDescriptor file = CreateSealedMemoryFile(kSize).value();
  std::vector<SharedMapping> mappings;
  while (mappings.size() * kSize <= GuardedMapping::kMaxResidentSize) {
    mappings.push_back(MapFileRegion(file, {.size = kSize}).value());
    if (mappings.size() == 1) std::ranges::fill(mappings.front().bytes, 1);
    ASSERT_EQ(madvise(mappings.back().bytes.data(), kSize, MADV_POPULATE_WRITE), 0);
  }
  for (int attempt = 0; attempt < 1000 && read_resident_size() > GuardedMapping::kMaxResidentSize; ++attempt)
    std::this_thread::sleep_for(10ms);
  EXPECT_LE(read_resident_size(), GuardedMapping::kMaxResidentSize);
  EXPECT_EQ(std::ranges::count(mappings.front().bytes, 1), kSize);
}

}  // namespace
}  // namespace sidewinder::vhost_user
