#include "frontend/vhost_user/proxy_protocol.h"

#include <fcntl.h>
#include <fmt/format.h>

namespace sidewinder::vhost_user {

ShortSocketPath::ShortSocketPath(const std::filesystem::path& path)
    : directory_(open(path.parent_path().c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC)),
      path_(fmt::format("/proc/self/fd/{}/{}", directory_.get(), path.filename().string())) {}

}  // namespace sidewinder::vhost_user
