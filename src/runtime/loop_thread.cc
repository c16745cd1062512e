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
  std::promise<absl::StatusOr<UringEventLoop*>> promise;
  std::future<absl::StatusOr<UringEventLoop*>> created_loop = promise.get_future();
  auto run_loop = [name, max_poll_duration, promise = std::move(promise)]() mutable {
    pthread_setname_np(pthread_self(), name.substr(0, kMaxThreadNameLength).c_str());
    BlockBrokenPipeSignal();
    const absl::StatusOr<std::unique_ptr<UringEventLoop>> loop = UringEventLoop::Create(max_poll_duration);
    if (!loop.ok()) return promise.set_value(loop.status());
    promise.set_value(loop->get());
    (*loop)->Run();
  };
  std::jthread thread;
  SW_RETURN_IF_ERROR(TryStartThread([&] { thread = std::jthread(std::move(run_loop)); }));
  SW_ASSIGN_OR_RETURN(UringEventLoop * loop, created_loop.get());
  return std::unique_ptr<LoopThread>(new LoopThread(*loop, std::move(thread)));
}

LoopThread::LoopThread(UringEventLoop& loop, std::jthread thread)
    : loop_(loop), inbox_(loop.inbox()), thread_(std::move(thread)) {}

LoopThread::~LoopThread() {
  Post([this] { loop_.Stop(); });
  thread_.join();
}

}  // namespace sidewinder
