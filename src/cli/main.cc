#include <fmt/format.h>

#include <cstdio>
#include <cstdlib>

#include "cli/command_line.h"
#include "cli/commands/commands.h"
#include "cli/completion.h"
#include "controller/run_controller.h"
#include "frontend/kernel_nbd/device_users.h"
#include "frontend/kernel_nbd/resize_process.h"
#include "frontend/vhost_user/proxy_process.h"
#include "host/run_host.h"
#include "server/run_server.h"
#include "service/daemon.h"

// By default jemalloc gives each buffer of 4 to 12 KiB its own slab; see journal/server-cpu.md.
extern "C" {
const char* malloc_conf = "slab_sizes:4096-16384:24";
}

// Null unless the build records a profile; see cmake/profile.cmake.
[[gnu::weak]] void WriteProfile() asm("__gcov_dump");

namespace sidewinder {
namespace {

Command DefineDaemonCommand(const std::string& name, const std::string& help,
                            absl::Status (*run_daemon)(const std::filesystem::path&),
                            std::vector<Command> subcommands) {
  const auto run = [=](const Arguments& arguments) {
    if (arguments.IsGiven("--config")) return run_daemon(arguments.GetText("--config"));
    return absl::InvalidArgumentError(
        fmt::format("--config FILE is required to run the daemon; see `sidewinder {} --help`", name));
  };
  return {name, help, run, {}, std::move(subcommands)};
}

Command DefineRootCommand() {
  const auto print_completion = [](const Arguments&) {
    fmt::print("{}", GenerateBashCompletion(DefineRootCommand()));
    return absl::OkStatus();
  };
  return {
      .name = "sidewinder",
      .help = "Mirrored network block volumes that keep serving through a stalled server",
      .parameters =
          {
              MakeOption("--cluster", ValueType::kPath, "Directory of a local cluster [$SIDEWINDER_CLUSTER]"),
              MakeOption("--config", ValueType::kPath,
                         "Configuration of a daemon, or of this client [$SIDEWINDER_CONFIG]"),
              MakeFlag("--json", "Print one JSON document"),
              MakeFlag("--no-color", "Print no color [$NO_COLOR]"),
          },
      .subcommands = {
          DefineStatusCommand(),
          DefineEventsCommand(),
          DefineVolumeCommand(),
          DefineSnapshotCommand(),
          DefineDaemonCommand("server", "Manage storage servers, or run one with --config", RunServer,
                              DefineServerSubcommands()),
          DefineDaemonCommand("host", "Manage hosts, or run one with --config", RunHost,
                              DefineHostSubcommands()),
          DefineDaemonCommand("controller", "Run a controller with --config", RunController,
                              DefineControllerSubcommands()),
          DefineFaultCommand(),
          DefineClusterCommand(),
          DefineCertificateCommand(),
          DefineDemoCommand(),
          {"completion", "Print the Bash completion script", print_completion},
      }};
}

}  // namespace
}  // namespace sidewinder

int main(int argc, char** argv) {
  if (argc == 3 && std::string_view(argv[0]) == sidewinder::vhost_user::kProxyProgramName) {
    sidewinder::vhost_user::RunProxyProcess(argv[1], argv[2]);
    std::_Exit(0);
  }
  if (argc == 4 && std::string_view(argv[0]) == sidewinder::kernel_nbd::kResizeProgramName)
    std::_Exit(sidewinder::kernel_nbd::RunResizeProcess(argv[1], argv[2], argv[3]));
  if (argc == 3 && std::string_view(argv[0]) == sidewinder::kernel_nbd::kProbeProgramName)
    std::_Exit(sidewinder::kernel_nbd::RunProbeProcess(argv[1], argv[2]));
  // gRPC then calls getaddrinfo, as the data path does. Its own resolver doubles the wait for each lost
  // query.
  setenv("GRPC_DNS_RESOLVER", "native", /*replace=*/0);
  const int exit_status = sidewinder::RunCommandLine(sidewinder::DefineRootCommand(), argc, argv);
  std::fflush(stdout);
  sidewinder::FlushLog();
  if (WriteProfile != nullptr) WriteProfile();
  // Static destructors would wait for gRPC's threads, and for a log thread whose file may be blocked.
  std::_Exit(exit_status);
}
