#include "service/http_server.h"

#include <httplib.h>

#include <semaphore>

#include "base/status_macros.h"
#include "base/time.h"
#include "service/address.h"

namespace sidewinder {
namespace {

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

}  // namespace

absl::StatusOr<std::unique_ptr<HttpServer>> HttpServer::Start(std::unique_ptr<httplib::Server> server,
                                                              const std::string& address,
                                                              size_t thread_count) {
  SW_ASSIGN_OR_RETURN(const HostPort endpoint, ParseHostPort(address));
  server->new_task_queue = [thread_count] { return new BoundedThreadPool(thread_count); };
  // An open connection occupies a thread.
  server->set_keep_alive_max_count(1);
  server->set_keep_alive_timeout(1);
  server->set_read_timeout(2s);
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
