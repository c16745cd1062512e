#include "host/etcd_position_file.h"

#include <fcntl.h>

#include "spdlog/spdlog.h"

namespace sidewinder {
namespace {

constexpr size_t kMaxPositionSignatureSize = 16384;

// The signature follows, up to the end of the file.
struct StoredPosition {
  int64_t revision = 0;
  uint64_t term_id = 0;
};

}  // namespace

EtcdPositionFile::EtcdPositionFile(const std::filesystem::path& path)
    : file_(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)) {
  if (!file_.IsOpen()) spdlog::error("run_directory is not writable: cannot open {}", path.string());
  if (StoredPosition stored; pread(file_.get(), &stored, sizeof(stored), 0) == sizeof(stored)) {
    position_.set_revision(stored.revision);
    position_.set_term_id(stored.term_id);
    std::string& signature = *position_.mutable_signature();
    signature.resize(kMaxPositionSignatureSize);
    signature.resize(
        std::max<ssize_t>(pread(file_.get(), signature.data(), signature.size(), sizeof(stored)), 0));
  }
}

void EtcdPositionFile::StorePosition(const pb::EtcdPosition& position) {
  position_ = position;
  const StoredPosition stored{position.revision(), position.term_id()};
  const std::string bytes =
      std::string(reinterpret_cast<const char*>(&stored), sizeof(stored)) + position.signature();
  std::ignore = pwrite(file_.get(), bytes.data(), bytes.size(), 0);
  std::ignore = ftruncate(file_.get(), std::ssize(bytes));
}

}  // namespace sidewinder
