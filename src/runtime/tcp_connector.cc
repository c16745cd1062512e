#include "runtime/tcp_connector.h"

#include <fmt/format.h>

#include <atomic>
#include <map>

#include "base/status_macros.h"
#include "runtime/handshake.h"
#include "runtime/loop_thread.h"
#include "runtime/resolver.h"

namespace sidewinder {
namespace {

// The address comes first, so that the attempts that wait for one lookup are adjacent.
using AttemptKey = std::pair<std::string, uint64_t>;

// The connection attempts in progress, at most one per connection. Belongs to the connector's thread.
class AttemptTable {
 public:
  AttemptTable(UringEventLoop& loop, std::unique_ptr<TlsContext> tls_context, Duration timeout)
      : loop_(loop),
        tls_context_(std::move(tls_context)),
        timeout_(timeout),
        resolver_(loop, std::bind_front(&AttemptTable::HandleAddresses, this)) {}

  void StartAttempt(const AttemptKey& key, const DiskEndpoint& endpoint,
                    ResultCallback<EstablishedSocket> callback) {
    Attempt& attempt = attempts_.try_emplace(key, loop_).first->second;
    attempt.endpoint = endpoint;
    attempt.callback = std::move(callback);
    attempt.timer.Start(timeout_, [this, key] { FailAttempt(key, CreateHandshakeTimeoutError(timeout_)); });
    resolver_.Resolve(endpoint.address);
  }

  void CancelAttempt(const AttemptKey& key) { attempts_.erase(key); }

 private:
  struct Attempt {
    explicit Attempt(EventLoop& loop) : timer(loop) {}

    DiskEndpoint endpoint;
    ResultCallback<EstablishedSocket> callback;
    Timer timer;
    std::vector<SocketAddress> addresses;  // Empty until resolved.
    size_t next_address_index = 0;
    std::optional<Handshake> handshake;
  };

  void HandleAddresses(const std::string& address, const Resolver::Result& addresses) {
    for (auto next = attempts_.lower_bound({address, 0});
         next != attempts_.end() && next->first.first == address;) {
      auto& [key, attempt] = *next++;
      if (!attempt.addresses.empty()) continue;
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
                                attempts_.extract(key).mapped().callback(std::move(result->socket));
                              });
  }

  void FailAttempt(const AttemptKey& key, const absl::Status& error) {
    auto node = attempts_.extract(key);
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
};

// A connection whose socket is established on the connector's thread.
class ClientConnection final : public SocketConnection {
 public:
  ClientConnection(UringEventLoop& loop, LoopThread& connector_thread, AttemptTable& attempts,
                   const DiskEndpoint& endpoint)
      : SocketConnection(loop), connector_thread_(connector_thread), attempts_(attempts) {
    static std::atomic<uint64_t> next_attempt_id;
    attempt_key_.emplace(endpoint.address, next_attempt_id++);
    auto handle_result = scope_.Bind(std::bind_front(&ClientConnection::HandleResult, this));
    auto post_result = [inbox = loop.inbox(), handle_result](absl::StatusOr<EstablishedSocket> socket) {
      inbox->Post([handle_result = handle_result, socket = std::move(socket)]() mutable {
        handle_result(std::move(socket));
      });
    };
    connector_thread_.Post([&attempts, key = *attempt_key_, endpoint, post_result] {
      attempts.StartAttempt(key, endpoint, post_result);
    });
  }

  ~ClientConnection() override {
    if (attempt_key_)
      connector_thread_.Post([&attempts = attempts_, key = *attempt_key_] { attempts.CancelAttempt(key); });
  }

 private:
  void HandleResult(absl::StatusOr<EstablishedSocket> socket) {
    attempt_key_.reset();
    socket.ok() ? Establish(*std::move(socket)) : Close(socket.status());
  }

  LoopThread& connector_thread_;
  AttemptTable& attempts_;
  std::optional<AttemptKey> attempt_key_;
  CallbackScope scope_;
};

class TcpNetwork final : public Network {
 public:
  TcpNetwork(UringEventLoop& loop, LoopThread& connector_thread, AttemptTable& attempts)
      : loop_(loop), connector_thread_(connector_thread), attempts_(attempts) {}

  std::unique_ptr<Connection> Connect(const DiskEndpoint& endpoint) override {
    return std::make_unique<ClientConnection>(loop_, connector_thread_, attempts_, endpoint);
  }

 private:
  UringEventLoop& loop_;
  LoopThread& connector_thread_;
  AttemptTable& attempts_;
};

class ThreadedTcpConnector final : public TcpConnector {
 public:
  ThreadedTcpConnector(std::unique_ptr<LoopThread> thread, std::unique_ptr<TlsContext> tls_context,
                       Duration timeout)
      : thread_(std::move(thread)),
        attempts_(std::in_place, thread_->loop(), std::move(tls_context), timeout) {}

  ~ThreadedTcpConnector() override {
    thread_->Call([this] { attempts_.reset(); });
  }

  std::unique_ptr<Network> CreateNetwork(UringEventLoop& loop) override {
    return std::make_unique<TcpNetwork>(loop, *thread_, *attempts_);
  }

 private:
  const std::unique_ptr<LoopThread> thread_;
  std::optional<AttemptTable> attempts_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<TcpConnector>> TcpConnector::Start(const TransportOptions& options) {
  SW_ASSIGN_OR_RETURN(std::unique_ptr<TlsContext> tls_context, TlsContext::Create(options));
  SW_ASSIGN_OR_RETURN(std::unique_ptr<LoopThread> thread, LoopThread::Start("connector"));
  return std::make_unique<ThreadedTcpConnector>(std::move(thread), std::move(tls_context),
                                                options.handshake_timeout);
}

}  // namespace sidewinder
