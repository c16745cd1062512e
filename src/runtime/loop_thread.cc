#include "runtime/loop_thread.h"

#include <pthread.h>

#include <csignal>

#include "base/status_macros.h"
#include "base/thread_start.h"

namespace sidewinder {
namespace {

constexpr size_t kMaxThreadNameLength = 15;

// OpenSSL writes handshake messages without MSG_NOSIGNAL.
void BlockBrokenPipeSignal() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace

absl::StatusOr<std::unique_ptr<LoopThread>> LoopThread::Start(const std::string& name,
                                                              Duration max_poll_duration) {
  SW_ASSIGN_OR_RETURN(std::unique_ptr<UringEventLoop> loop, UringEventLoop::Create(max_poll_duration));
  std::unique_ptr<LoopThread> thread;
  SW_RETURN_IF_ERROR(TryStartThread([&] { thread.reset(new LoopThread(std::move(loop), name)); }));
  return thread;
}

LoopThread::LoopThread(std::unique_ptr<UringEventLoop> loop, const std::string& name)
    : loop_(*loop), inbox_(loop->inbox()), thread_([loop = std::move(loop), name] {
        pthread_setname_np(pthread_self(), name.substr(0, kMaxThreadNameLength).c_str());
        BlockBrokenPipeSignal();
        loop->Run();
      }) {}

LoopThread::~LoopThread() {
  Post([this] { loop_.Stop(); });
  thread_.join();
}

}  // namespace sidewinder
