#include "bench/demo/temporary_cluster.h"

#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <nlohmann/json.hpp>

#include "base/status_macros.h"
#include "cli/cluster/process.h"
#include "cli/guest_arguments.h"

namespace sidewinder {
namespace {

// Continues when its standard input closes.
constexpr char kCleanupScript[] = R"(read -r _
[ ! -e "$1/cluster.json" ] || "$0" cluster down --cluster "$1" >/dev/null
rm -rf --one-file-system -- "$1")";

struct ChildProcess {
  pid_t pid = 0;
  FileDescriptor stream;
};

// Connects the child's `child_descriptor` to the result's stream. Ctrl-C does not reach the child.
absl::StatusOr<ChildProcess> SpawnChild(const std::vector<std::string>& arguments, int child_descriptor) {
  int ends[2];
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0) {
    return absl::ErrnoToStatus(errno, "cannot create a socket pair");
  }
  ChildProcess child{.stream = FileDescriptor(ends[0])};
  const FileDescriptor child_end(ends[1]);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, child_end.get(), child_descriptor);
  SW_ASSIGN_OR_RETURN(child.pid, SpawnInNewSession(arguments, actions));
  return child;
}

std::string GetSidewinderExecutable() { return GetOwnExecutable().parent_path() / "sidewinder"; }

}  // namespace

absl::StatusOr<std::unique_ptr<TemporaryCluster>> TemporaryCluster::Create() {
  const char* parent_directory = std::getenv("TMPDIR");
  std::string directory =
      std::filesystem::path(parent_directory ? parent_directory : "/tmp") / "sidewinder-demo-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) return absl::ErrnoToStatus(errno, "cannot create " + directory);
  SW_ASSIGN_OR_RETURN(
      ChildProcess cleanup,
      SpawnChild({"sh", "-c", kCleanupScript, GetSidewinderExecutable(), directory}, STDIN_FILENO));
  std::unique_ptr<TemporaryCluster> cluster(new TemporaryCluster);
  cluster->directory_ = directory;
  cluster->cleanup_pid_ = cleanup.pid;
  cluster->cleanup_input_ = std::move(cleanup.stream);
  return cluster;
}

TemporaryCluster::~TemporaryCluster() {
  cleanup_input_ = FileDescriptor();
  waitpid(cleanup_pid_, nullptr, 0);
}

absl::StatusOr<Json> TemporaryCluster::RunCommand(std::vector<std::string> arguments) const {
  arguments.insert(arguments.begin(), {GetSidewinderExecutable(), "--json", "--cluster", directory_});
  SW_ASSIGN_OR_RETURN(const ChildProcess child, SpawnChild(arguments, STDOUT_FILENO));
  std::string output;
  char buffer[4096];
  for (ssize_t byte_count = 0; (byte_count = read(child.stream.get(), buffer, sizeof(buffer))) > 0;) {
    output.append(buffer, byte_count);
  }
  int exit_status = -1;
  waitpid(child.pid, &exit_status, 0);
  if (exit_status != 0) return absl::UnknownError(JoinShellWords(arguments) + " failed");
  return Json::parse(output);
}

}  // namespace sidewinder
