#pragma once

#include <atomic>
#include <csignal>
#include <cstdint>
#include <span>

namespace sidewinder::vhost_user {

// Owns the mapping of a file that another process controls. An access raises SIGBUS if that process has
// truncated the file, or if its file system has no free page. The signal handler then replaces the whole
// mapping with private zero pages, so that the access succeeds and only this guest is affected.
//
// A process's exit takes time for each page that it maps, and delays its successor. So a thread drops the
// page table entries of all mappings whenever they cover more than kMaxResidentSize.
class GuardedMapping {
 public:
  static constexpr uint64_t kMaxResidentSize = uint64_t{2}
                                               << 30;  // Up to 0.6 s of QEMU's 1 s before its retry.

  // `bytes` is the result of one mmap call.
  explicit GuardedMapping(std::span<uint8_t> bytes);
  GuardedMapping(const GuardedMapping&) = delete;
  GuardedMapping& operator=(const GuardedMapping&) = delete;
  ~GuardedMapping();

  // If false, every earlier access reached the file.
  bool HasFaulted() const {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    return has_faulted_;
  }
  // Counts as a fault. It releases the file at once, which the destructor leaves to another thread.
  bool ReplaceWithZeroPages();

 private:
  static void HandleBusError(int signal_number, siginfo_t* information, void* context);
  static void LimitResidentSize();

  const std::span<uint8_t> bytes_;
  std::atomic<bool> has_faulted_ = false;
};

}  // namespace sidewinder::vhost_user
