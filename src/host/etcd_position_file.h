#pragma once

#include <filesystem>

#include "proto/node.pb.h"
#include "runtime/file_descriptor.h"

namespace sidewinder {

// A host's last position in etcd's history. Keeping it through a restart of the daemon lets the host expose a
// restore of etcd. If the file cannot be written, the position lasts only as long as the process.
class EtcdPositionFile {
 public:
  explicit EtcdPositionFile(const std::filesystem::path& path);

  const pb::EtcdPosition& position() const { return position_; }
  void StorePosition(const pb::EtcdPosition& position);

 private:
  FileDescriptor file_;
  pb::EtcdPosition position_;
};

}  // namespace sidewinder
