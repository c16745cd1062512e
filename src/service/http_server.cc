#include "service/http_server.h"

#include <httplib.h>

#include <semaphore>

#include "base/status_macros.h"
#include "base/time.h"
#include "base/types.h"
#include "runtime/file_descriptor.h"
#include "service/address.h"

namespace sidewinder {
namespace {

constexpr size_t kMaxHttpRequestSize = 64 * kKiB;
constexpr Duration kHttpRequestTimeout = 2s;

// Stops accepting while too many connections wait, so that clients cannot exhaust the file descriptors.
class BoundedThreadPool : public httplib::ThreadPool {
 public:
  using ThreadPool::ThreadPool;

  void enqueue(std::function<void()> task) override {
    free_slots_.acquire();
    ThreadPool::enqueue([this, task = std::move(task)] {
      task();
      free_slots_.release();
    });
  }

 private:
  std::counting_semaphore<> free_slots_{64};
};

// httplib buffers a line of any length, and its timeout applies to each read separately.
class BoundedRequestStream final : public httplib::Stream {
 public:
  explicit BoundedRequestStream(httplib::Stream& stream) : stream_(stream) {}

  void EndRequest() { remaining_bytes_ = 0; }

  ssize_t read(char* data, size_t size) override {
    if (remaining_bytes_ == 0 || MonotonicTime::clock::now() >= deadline_) return -1;
    const ssize_t byte_count = stream_.read(data, std::min(size, remaining_bytes_));
    if (byte_count > 0) remaining_bytes_ -= byte_count;
    return byte_count;
  }
  ssize_t write(const char* data, size_t size) override { return stream_.write(data, size); }
  bool is_readable() const override { return stream_.is_readable(); }
  bool is_writable() const override { return stream_.is_writable(); }
  void get_remote_ip_and_port(std::string& ip, int& port) const override {
    stream_.get_remote_ip_and_port(ip, port);
  }
  void get_local_ip_and_port(std::string& ip, int& port) const override {
    stream_.get_local_ip_and_port(ip, port);
  }
  socket_t socket() const override { return stream_.socket(); }

 private:
  httplib::Stream& stream_;
  size_t remaining_bytes_ = kMaxHttpRequestSize;
  const MonotonicTime deadline_ = MonotonicTime::clock::now() + kHttpRequestTimeout;
};

// Answers one request per connection, since an open connection occupies a thread.
class BoundedServer final : public httplib::Server {
  bool process_and_close_socket(socket_t descriptor) override {
    const FileDescriptor socket(descriptor);
    const auto answer_request = [this](httplib::Stream& socket_stream) {
      BoundedRequestStream stream(socket_stream);
      bool is_closed = false;
      return process_request(stream, /*close_connection=*/true, is_closed, [&](httplib::Request& request) {
        stream.EndRequest();     // No route takes a body, and a compressed one could expand without a limit.
        request.ranges.clear();  // Each range could repeat the whole response.
      });
    };
    return httplib::detail::process_client_socket(socket.get(), read_timeout_sec_, read_timeout_usec_,
                                                  write_timeout_sec_, write_timeout_usec_, answer_request);
  }
};

}  // namespace

std::unique_ptr<httplib::Server> CreateHttpRouter() { return std::make_unique<BoundedServer>(); }

absl::StatusOr<std::unique_ptr<HttpServer>> HttpServer::Start(std::unique_ptr<httplib::Server> server,
                                                              const std::string& address,
                                                              size_t thread_count) {
  SW_ASSIGN_OR_RETURN(const HostPort endpoint, ParseHostPort(address));
  server->new_task_queue = [thread_count] { return new BoundedThreadPool(thread_count); };
  server->set_read_timeout(1s);
  server->set_payload_max_length(0);
  // The default, SO_REUSEPORT, would let two processes share the port silently.
  server->set_socket_options([](int descriptor) {
    const int enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  });
  if (!server->bind_to_port(endpoint.host, endpoint.port)) return MakeListenError(address);
  return std::unique_ptr<HttpServer>(new HttpServer(std::move(server)));
}

HttpServer::HttpServer(std::unique_ptr<httplib::Server> server)
    : server_(std::move(server)), accept_thread_([this] { server_->listen_after_bind(); }) {
  // stop() has no effect before the accept loop runs.
  while (!server_->is_running()) std::this_thread::sleep_for(100us);
}

HttpServer::~HttpServer() {
  server_->stop();
  accept_thread_.join();
}

}  // namespace sidewinder
