#include "runtime/data_listener.h"

#include <spdlog/spdlog.h>

#include <map>

#include "base/status_macros.h"
#include "runtime/acceptor.h"
#include "runtime/handshake.h"
#include "runtime/loop_thread.h"
#include "runtime/tcp_socket.h"

namespace sidewinder {
namespace {

// Every host of a server reconnects at once when it restarts, and a TLS handshake is bound by the CPU.
constexpr size_t kTlsWorkerCount = 4;
constexpr size_t kMaxHandshakesPerWorker = 1024;
constexpr Duration kMinLogInterval = 1s;

// A thread that runs the handshakes of accepted sockets.
class HandshakeWorker {
 public:
  HandshakeWorker(std::unique_ptr<LoopThread> thread, std::unique_ptr<TlsContext> tls_context,
                  Duration timeout, DataListener::AcceptCallback callback)
      : tls_context_(std::move(tls_context)),
        timeout_(timeout),
        callback_(std::move(callback)),
        thread_(std::move(thread)) {}

  ~HandshakeWorker() {
    thread_->Call([this] { peers_.clear(); });
  }

  LoopThread& thread() { return *thread_; }

  // Thread-safe.
  void AddSocket(FileDescriptor socket) {
    thread_->Post([this, socket = std::move(socket)]() mutable { StartHandshake(std::move(socket)); });
  }

 private:
  struct PendingPeer {
    explicit PendingPeer(EventLoop& loop) : timer(loop) {}

    std::string address;
    Timer timer;
    std::optional<Handshake> handshake;
  };

  void StartHandshake(FileDescriptor socket) {
    // Dropping the oldest, not the newest, keeps silent peers from locking others out.
    if (peers_.size() == kMaxHandshakesPerWorker)
      FinishHandshake(peers_.begin()->first, absl::ResourceExhaustedError("too many pending handshakes"));
    const uint64_t peer_id = next_peer_id_++;
    PendingPeer& peer = peers_.try_emplace(peer_id, thread_->loop()).first->second;
    peer.address = FormatPeerAddress(socket);
    peer.timer.Start(timeout_,
                     [this, peer_id] { FinishHandshake(peer_id, CreateHandshakeTimeoutError(timeout_)); });
    peer.handshake.emplace(thread_->loop(), std::move(socket), tls_context_.get(), std::nullopt,
                           std::bind_front(&HandshakeWorker::FinishHandshake, this, peer_id));
  }

  void FinishHandshake(uint64_t peer_id, absl::StatusOr<HandshakeResult> result) {
    const std::string address = peers_.extract(peer_id).mapped().address;
    if (result.ok())
      return callback_(result->disk_id, {result->peer_name, address}, std::move(result->socket));
    if (thread_->loop().GetTime() < next_log_time_) return;
    next_log_time_ = thread_->loop().GetTime() + kMinLogInterval;
    spdlog::warn("refused data connection from address={}: {}", address,
                 std::string(result.status().message()));
  }

  const std::unique_ptr<TlsContext> tls_context_;
  const Duration timeout_;
  const DataListener::AcceptCallback callback_;
  std::map<uint64_t, PendingPeer> peers_;
  uint64_t next_peer_id_ = 0;
  MonotonicTime next_log_time_;
  const std::unique_ptr<LoopThread> thread_;
};

// Accepts on the thread of the first worker, and distributes the sockets round-robin.
class ThreadedDataListener final : public DataListener {
 public:
  ThreadedDataListener(FileDescriptor listening_socket, std::vector<std::unique_ptr<HandshakeWorker>> workers)
      : port_(GetLocalPort(listening_socket)), workers_(std::move(workers)) {
    GetAcceptorThread().Call([&] {
      acceptor_.emplace(GetAcceptorThread().loop(), std::move(listening_socket),
                        [this](FileDescriptor socket) {
                          workers_[accept_count_++ % workers_.size()]->AddSocket(std::move(socket));
                        });
    });
  }

  ~ThreadedDataListener() override {
    GetAcceptorThread().Call([this] { acceptor_.reset(); });
  }

  uint16_t GetPort() const override { return port_; }

 private:
  LoopThread& GetAcceptorThread() { return workers_.front()->thread(); }

  const uint16_t port_;
  const std::vector<std::unique_ptr<HandshakeWorker>> workers_;
  std::optional<Acceptor> acceptor_;
  size_t accept_count_ = 0;
};

}  // namespace

absl::StatusOr<std::unique_ptr<DataListener>> DataListener::Listen(const std::string& address,
                                                                   const TransportOptions& options,
                                                                   AcceptCallback callback) {
  std::vector<std::unique_ptr<HandshakeWorker>> workers;
  while (workers.size() < (options.tls ? kTlsWorkerCount : 1)) {
    SW_ASSIGN_OR_RETURN(std::unique_ptr<TlsContext> tls_context, TlsContext::Create(options));
    SW_ASSIGN_OR_RETURN(std::unique_ptr<LoopThread> thread, LoopThread::Start("handshake"));
    workers.push_back(std::make_unique<HandshakeWorker>(std::move(thread), std::move(tls_context),
                                                        options.handshake_timeout, callback));
  }
  SW_ASSIGN_OR_RETURN(FileDescriptor socket, ListenOnTcpAddress(address));
  return std::make_unique<ThreadedDataListener>(std::move(socket), std::move(workers));
}

}  // namespace sidewinder
