#include "runtime/tcp_connector.h"

#include <fmt/format.h>

#include <atomic>
#include <map>
#include <mutex>

#include "base/status_macros.h"
#include "runtime/handshake.h"
#include "runtime/loop_thread.h"
#include "runtime/resolver.h"

namespace sidewinder {
namespace {

// The address comes first, so that the attempts that wait for one lookup are adjacent.
using AttemptKey = std::pair<std::string, uint64_t>;

// Per worker and address. Later attempts wait in order, since handshakes that all share a CPU would also all
// time out.
constexpr size_t kMaxStartedAttemptCount = 16;

// When a handshake with each address last finished. Thread-safe.
class HandshakeTimes {
 public:
  // The reference is valid as long as this object.
  std::atomic<MonotonicTime>& GetLastTime(const std::string& address) {
    const std::lock_guard lock(mutex_);
    return last_times_[address];
  }

 private:
  std::mutex mutex_;
  std::map<std::string, std::atomic<MonotonicTime>> last_times_;
};

// The connection attempts in progress, at most one per connection. Belongs to one worker's thread.
class AttemptTable {
 public:
  AttemptTable(UringEventLoop& loop, std::unique_ptr<TlsContext> tls_context, const TransportOptions& options)
      : loop_(loop),
        tls_context_(std::move(tls_context)),
        timeout_(options.handshake_timeout),
        resolver_(loop, options.address_cache, std::bind_front(&AttemptTable::HandleAddresses, this)) {}

  void StartAttempt(const AttemptKey& key, const DiskEndpoint& endpoint,
                    ResultCallback<EstablishedSocket> callback) {
    Attempt& attempt = attempts_.try_emplace(key, loop_).first->second;
    attempt.endpoint = endpoint;
    attempt.callback = std::move(callback);
    StartFirstAttempts(endpoint.address);
  }

  void CancelAttempt(const AttemptKey& key) { ExtractAttempt(key); }

 private:
  struct Attempt {
    explicit Attempt(EventLoop& loop) : timer(loop) {}

    DiskEndpoint endpoint;
    ResultCallback<EstablishedSocket> callback;
    Timer timer;                           // Pending once the attempt has started.
    std::vector<SocketAddress> addresses;  // Empty until resolved.
    size_t next_address_index = 0;
    std::optional<Handshake> handshake;
  };

  void StartFirstAttempts(const std::string& address) {
    bool needs_addresses = false;
    auto next = attempts_.lower_bound({address, 0});
    for (size_t count = 0;
         count < kMaxStartedAttemptCount && next != attempts_.end() && next->first.first == address;
         ++count) {
      auto& [key, attempt] = *next++;
      if (attempt.timer.IsPending()) continue;
      attempt.timer.Start(timeout_,
                          [this, key = key] { FailAttempt(key, CreateHandshakeTimeoutError(timeout_)); });
      needs_addresses = true;
    }
    if (needs_addresses) resolver_.Resolve(address);
  }

  std::map<AttemptKey, Attempt>::node_type ExtractAttempt(const AttemptKey& key) {
    loop_.Post(scope_.Bind([this, address = key.first] { StartFirstAttempts(address); }));
    return attempts_.extract(key);
  }

  void HandleAddresses(const std::string& address, const Resolver::Result& addresses) {
    for (auto next = attempts_.lower_bound({address, 0});
         next != attempts_.end() && next->first.first == address;) {
      auto& [key, attempt] = *next++;
      if (!attempt.timer.IsPending() || !attempt.addresses.empty()) continue;
      if (addresses.ok()) attempt.addresses = *addresses;
      TryNextAddress(key, addresses.status());
    }
  }

  void TryNextAddress(const AttemptKey& key, const absl::Status& last_error) {
    Attempt& attempt = attempts_.at(key);
    if (attempt.next_address_index == attempt.addresses.size()) return FailAttempt(key, last_error);
    absl::StatusOr<FileDescriptor> socket = StartTcpConnect(attempt.addresses[attempt.next_address_index++]);
    if (!socket.ok()) return TryNextAddress(key, socket.status());
    attempt.handshake.emplace(loop_, *std::move(socket), tls_context_.get(), attempt.endpoint,
                              [this, key](absl::StatusOr<HandshakeResult> result) {
                                if (!result.ok()) return TryNextAddress(key, result.status());
                                ExtractAttempt(key).mapped().callback(std::move(result->socket));
                              });
  }

  void FailAttempt(const AttemptKey& key, const absl::Status& error) {
    auto node = ExtractAttempt(key);
    const DiskEndpoint& endpoint = node.mapped().endpoint;
    node.mapped().callback(
        absl::Status(error.code(), fmt::format("server={} address={}: {}", endpoint.server, endpoint.address,
                                               std::string(error.message()))));
  }

  UringEventLoop& loop_;
  const std::unique_ptr<TlsContext> tls_context_;
  const Duration timeout_;
  Resolver resolver_;
  std::map<AttemptKey, Attempt> attempts_;
  CallbackScope scope_;
};

// A thread and its attempts.
class ConnectorWorker {
 public:
  ConnectorWorker(std::unique_ptr<LoopThread> thread, std::unique_ptr<TlsContext> tls_context,
                  const TransportOptions& options)
      : thread_(std::move(thread)),
        attempts_(std::in_place, thread_->loop(), std::move(tls_context), options) {}

  ~ConnectorWorker() {
    thread_->Call([this] { attempts_.reset(); });
  }

  // Thread-safe. Runs `task(AttemptTable&)` on the worker's thread.
  void PostTask(auto task) {
    thread_->Post([this, task = std::move(task)] { task(*attempts_); });
  }

  std::atomic<size_t> waiting_connection_count = 0;

 private:
  const std::unique_ptr<LoopThread> thread_;
  std::optional<AttemptTable> attempts_;
};

using ConnectorWorkers = std::vector<std::unique_ptr<ConnectorWorker>>;

// A thread that has run handshakes keeps about 1.5 MB, so only a backlog goes beyond the first worker.
ConnectorWorker& ChooseWorker(const ConnectorWorkers& workers) {
  constexpr size_t kBacklogSize = 64;
  return **std::ranges::min_element(
      workers, {}, [](const auto& worker) { return worker->waiting_connection_count / kBacklogSize; });
}

// A connection whose socket is established on a worker's thread.
class ClientConnection final : public SocketConnection {
 public:
  ClientConnection(UringEventLoop& loop, ConnectorWorker& worker, const DiskEndpoint& endpoint,
                   std::atomic<MonotonicTime>& last_handshake_time)
      : SocketConnection(loop), loop_(loop), worker_(worker), last_handshake_time_(last_handshake_time) {
    static std::atomic<uint64_t> next_attempt_id;
    attempt_key_.emplace(endpoint.address, next_attempt_id++);
    ++worker_.waiting_connection_count;
    auto handle_result = scope_.Bind(std::bind_front(&ClientConnection::HandleResult, this));
    auto post_result = [inbox = loop.inbox(), handle_result](absl::StatusOr<EstablishedSocket> socket) {
      inbox->Post([handle_result = handle_result, socket = std::move(socket)]() mutable {
        handle_result(std::move(socket));
      });
    };
    worker_.PostTask([key = *attempt_key_, endpoint, post_result](AttemptTable& attempts) {
      attempts.StartAttempt(key, endpoint, post_result);
    });
  }

  ~ClientConnection() override {
    if (!attempt_key_) return;
    --worker_.waiting_connection_count;
    worker_.PostTask([key = *attempt_key_](AttemptTable& attempts) { attempts.CancelAttempt(key); });
  }

  MonotonicTime GetHandshakeProgressTime() const override {
    return attempt_key_ ? last_handshake_time_.load() : handshake_time_;
  }

 private:
  void HandleResult(absl::StatusOr<EstablishedSocket> socket) {
    attempt_key_.reset();
    --worker_.waiting_connection_count;
    if (!socket.ok()) return Close(socket.status());
    last_handshake_time_ = handshake_time_ = loop_.GetTime();
    Establish(*std::move(socket));
  }

  EventLoop& loop_;
  ConnectorWorker& worker_;
  std::atomic<MonotonicTime>& last_handshake_time_;  // Of any connection to the address.
  MonotonicTime handshake_time_;
  std::optional<AttemptKey> attempt_key_;
  CallbackScope scope_;
};

class TcpNetwork final : public Network {
 public:
  TcpNetwork(UringEventLoop& loop, const ConnectorWorkers& workers, HandshakeTimes& handshake_times)
      : loop_(loop), workers_(workers), handshake_times_(handshake_times) {}

  std::unique_ptr<Connection> Connect(const DiskEndpoint& endpoint) override {
    return std::make_unique<ClientConnection>(loop_, ChooseWorker(workers_), endpoint,
                                              handshake_times_.GetLastTime(endpoint.address));
  }

 private:
  UringEventLoop& loop_;
  const ConnectorWorkers& workers_;
  HandshakeTimes& handshake_times_;
};

class ThreadedTcpConnector final : public TcpConnector {
 public:
  explicit ThreadedTcpConnector(ConnectorWorkers workers) : workers_(std::move(workers)) {}

  std::unique_ptr<Network> CreateNetwork(UringEventLoop& loop) override {
    return std::make_unique<TcpNetwork>(loop, workers_, handshake_times_);
  }

 private:
  const ConnectorWorkers workers_;
  HandshakeTimes handshake_times_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<TcpConnector>> TcpConnector::Start(const TransportOptions& options) {
  // A restarted host opens four connections per volume at once, and a TLS handshake is bound by the CPU.
  constexpr size_t kTlsConnectorCount = 3;
  ConnectorWorkers workers;
  while (workers.size() < (options.tls ? kTlsConnectorCount : 1)) {
    SW_ASSIGN_OR_RETURN(std::unique_ptr<TlsContext> tls_context, TlsContext::Create(options));
    SW_ASSIGN_OR_RETURN(std::unique_ptr<LoopThread> thread, LoopThread::Start("connector"));
    workers.push_back(std::make_unique<ConnectorWorker>(std::move(thread), std::move(tls_context), options));
  }
  return std::make_unique<ThreadedTcpConnector>(std::move(workers));
}

}  // namespace sidewinder
