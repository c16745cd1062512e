#include "service/daemon.h"

#include <fcntl.h>
#include <google/protobuf/stubs/logging.h>
#include <grpc/support/log.h>
#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/status_macros.h"
#include "service/certificates.h"

namespace sidewinder {
namespace {

constexpr size_t kLogQueueLength = 2048;

sigset_t GetTerminationSignals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  return signals;
}

// Once a process has threads, each doubling of the table blocks them for an RCU grace period, about 30 ms.
void ReserveDescriptorTable() {
  constexpr int64_t kReservedDescriptorCount = 16384;
  const auto last_descriptor =
      static_cast<int>(std::min<int64_t>(kReservedDescriptorCount, sysconf(_SC_OPEN_MAX)) - 1);
  close(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, last_descriptor));
}

void StartLogging(const NodeConfig& config) {
  spdlog::init_thread_pool(kLogQueueLength, 1);
  spdlog::set_default_logger(spdlog::create_async_nb<spdlog::sinks::stderr_sink_mt>(config.name));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %n: %v", spdlog::pattern_time_type::utc);
  spdlog::set_level(spdlog::level::from_str(config.log_level));
  gpr_set_log_function([](gpr_log_func_args* entry) { spdlog::warn("gRPC: {}", entry->message); });
  google::protobuf::SetLogHandler([](google::protobuf::LogLevel, const char*, int,
                                     const std::string& message) { spdlog::warn("protobuf: {}", message); });
}

}  // namespace

absl::StatusOr<RpcTransport> InitializeDaemon(NodeConfig& config) {
  if (config.tls) {
    const absl::Status status = VerifyCredentials(*config.tls, Identity{config.name, config.role});
    if (!status.ok()) return status;
  }
  const sigset_t signals = GetTerminationSignals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  SW_RETURN_IF_ERROR(RaiseOpenFileLimit());
  ReserveDescriptorTable();
  StartLogging(config);
  RpcTransport transport(config.tls);
  config.tls = transport.GetValidTlsFiles();
  return transport;
}

void WaitForTerminationSignal() {
  const sigset_t signals = GetTerminationSignals();
  int signal_number = 0;
  sigwait(&signals, &signal_number);
  spdlog::info("stopping on signal {}", signal_number);
}

void FlushLog() {
  const auto log_thread = spdlog::thread_pool();
  if (!log_thread) return;
  // The flush request leaves the queue only after every earlier line has been written.
  spdlog::default_logger()->flush();
  const MonotonicTime deadline = std::chrono::steady_clock::now() + 1s;
  while (log_thread->queue_size() > 0 && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(1ms);
  }
}

absl::Status RaiseOpenFileLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  if (setrlimit(RLIMIT_NOFILE, &limit) != 0) return absl::ErrnoToStatus(errno, "cannot raise RLIMIT_NOFILE");
  return absl::OkStatus();
}

}  // namespace sidewinder
