#include "frontend/vhost_user/guarded_mapping.h"

#include <sys/mman.h>

#include <mutex>
#include <set>

namespace sidewinder::vhost_user {
namespace {

// The signal handler may lock the mutex, because no thread accesses a mapping while it holds it.
std::mutex mappings_mutex;
std::set<GuardedMapping*> mappings;
std::once_flag handler_installation;
struct sigaction previous_action;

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
}

GuardedMapping::~GuardedMapping() {
  {
    const std::lock_guard lock(mappings_mutex);
    mappings.erase(this);
  }
  munmap(bytes_.data(), bytes_.size());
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
