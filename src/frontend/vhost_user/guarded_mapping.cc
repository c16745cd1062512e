#include "frontend/vhost_user/guarded_mapping.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "base/thread_start.h"
#include "base/time.h"
#include "base/types.h"

namespace sidewinder::vhost_user {
namespace {

// The signal handler may lock the mutex, because no thread accesses a mapping while it holds it.
std::mutex mappings_mutex;
std::set<GuardedMapping*> mappings;
std::once_flag handler_installation;
struct sigaction previous_action;
bool has_limiter_thread = false;
std::mutex unmapping_mutex;  // While it is held, no address of a mapping is reused.

// Works in parts, since each call blocks the other threads' mmap calls. The file keeps the pages.
void DropPageTableEntries(std::span<uint8_t> bytes) {
  constexpr size_t kPartSize = 64 * kMiB;
  for (size_t offset = 0; offset < bytes.size(); offset += kPartSize)
    madvise(&bytes[offset], std::min(kPartSize, bytes.size() - offset), MADV_DONTNEED);
}

void UnmapInParts(std::span<uint8_t> bytes) {
  DropPageTableEntries(bytes);
  const std::lock_guard lock(unmapping_mutex);
  munmap(bytes.data(), bytes.size());
}

// Excludes anonymous memory and hugetlbfs; see proc_pid_statm(5).
uint64_t ReadSharedResidentSize() {
  uint64_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> page_count >> page_count;
  return page_count * sysconf(_SC_PAGESIZE);
}

}  // namespace

GuardedMapping::GuardedMapping(std::span<uint8_t> bytes) : bytes_(bytes) {
  std::call_once(handler_installation, [] {
    struct sigaction action {};
    action.sa_sigaction = HandleBusError;
    action.sa_flags = SA_SIGINFO;
    sigaction(SIGBUS, &action, &previous_action);
  });
  const std::lock_guard lock(mappings_mutex);
  mappings.insert(this);
  if (!has_limiter_thread) has_limiter_thread = TryStartDetachedThread(LimitResidentSize).ok();
}

void GuardedMapping::LimitResidentSize() {
  constexpr Duration kCheckInterval = 200ms;
  while (true) {
    std::this_thread::sleep_for(kCheckInterval);
    if (ReadSharedResidentSize() <= kMaxResidentSize) continue;
    const std::lock_guard unmapping_lock(unmapping_mutex);
    std::vector<std::span<uint8_t>> ranges;
    {
      const std::lock_guard lock(mappings_mutex);
      for (const GuardedMapping* mapping : mappings) ranges.push_back(mapping->bytes_);
    }
    std::ranges::for_each(ranges, DropPageTableEntries);
  }
}

GuardedMapping::~GuardedMapping() {
  {
    const std::lock_guard lock(mappings_mutex);
    mappings.erase(this);
  }
  // After a guest's exit, this frees all of its memory, which would stall the event loop's other volumes.
  if (!TryStartDetachedThread([bytes = bytes_] { UnmapInParts(bytes); }).ok()) UnmapInParts(bytes_);
}

void GuardedMapping::HandleBusError(int signal_number, siginfo_t* information, void* /*context*/) {
  const std::lock_guard lock(mappings_mutex);
  for (GuardedMapping* mapping : mappings) {
    const uintptr_t offset = reinterpret_cast<uintptr_t>(information->si_addr) -
                             reinterpret_cast<uintptr_t>(mapping->bytes_.data());
    if (offset < mapping->bytes_.size() && mapping->ReplaceWithZeroPages()) return;
  }
  sigaction(signal_number, &previous_action, nullptr);
  raise(signal_number);
}

bool GuardedMapping::ReplaceWithZeroPages() {
  has_faulted_ = true;
  return mmap(bytes_.data(), bytes_.size(), PROT_READ | PROT_WRITE,
              MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_NORESERVE, -1, 0) != MAP_FAILED;
}

}  // namespace sidewinder::vhost_user
