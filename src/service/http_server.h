#pragma once

#include <memory>
#include <string>
#include <thread>

#include "absl/status/statusor.h"

namespace httplib {
class Server;
}  // namespace httplib

namespace sidewinder {

// Returns a server without routes. It accepts requests without a body, of up to 64 KiB, that arrive in 2 s.
std::unique_ptr<httplib::Server> CreateHttpRouter();

// Runs an HTTP server on its own threads until it is destroyed.
class HttpServer {
 public:
  // `server` comes from CreateHttpRouter, and already has its routes.
  static absl::StatusOr<std::unique_ptr<HttpServer>> Start(std::unique_ptr<httplib::Server> server,
                                                           const std::string& address, size_t thread_count);
  ~HttpServer();

 private:
  explicit HttpServer(std::unique_ptr<httplib::Server> server);

  std::unique_ptr<httplib::Server> server_;
  std::thread accept_thread_;
};

}  // namespace sidewinder
