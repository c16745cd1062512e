#pragma once

#include "runtime/file_descriptor.h"

// Access to an eventfd of the front end. It shares the descriptor's flags, so O_NONBLOCK cannot be relied on.
namespace sidewinder::vhost_user {

// Ignores a closed `event`.
void SignalEvent(const FileDescriptor& event);
// Returns false if `event` is not an eventfd.
bool ClearEvent(const FileDescriptor& event);

}  // namespace sidewinder::vhost_user
