#pragma once

#include <cstdint>

#include "runtime/file_descriptor.h"

namespace sidewinder::vhost_user {

// An eventfd of the front end. It shares the descriptor's flags, so O_NONBLOCK cannot be relied on.
class EventDescriptor {
 public:
  explicit EventDescriptor(FileDescriptor file = {});

  const FileDescriptor& file() const { return file_; }
  // Does nothing if the file is closed.
  void Signal() const;
  // Returns false if the file is not an eventfd.
  bool Clear() const;

 private:
  FileDescriptor file_;
  uint64_t id_;  // Unlike the descriptor's number, it is never reused.
};

}  // namespace sidewinder::vhost_user
