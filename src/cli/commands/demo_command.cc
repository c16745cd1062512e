#include <unistd.h>

#include "cli/cluster/process.h"
#include "cli/commands/commands.h"

namespace sidewinder {
namespace {

// The demonstration is a separate executable, so that other commands do not load libnbd and its dependencies.
absl::Status ExecuteDemo(const Arguments&) {
  const std::filesystem::path executable = GetOwnExecutable().parent_path() / "sidewinder-demo";
  execl(executable.c_str(), executable.c_str(), nullptr);
  return absl::ErrnoToStatus(errno, "cannot run " + executable.string());
}

}  // namespace

Command DefineDemoCommand() {
  return {"demo", "Freeze a server of a temporary local cluster under verified load", ExecuteDemo};
}

}  // namespace sidewinder
