#pragma once

#include <memory>

#include "base/event_loop.h"
#include "disk/disk.h"

namespace sidewinder {

// Puts a write-back cache in process memory above `disk`, so that killing the process has the effect of a
// power loss: it drops or tears the volatile writes that were not flushed and the writes in flight. For fault
// tests only: some durable writes take two rounds on `disk`.
std::unique_ptr<Disk> CreateVolatileCacheDisk(EventLoop& loop, std::unique_ptr<Disk> disk);

}  // namespace sidewinder
