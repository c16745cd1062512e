// Times the event loop, the sockets and TLS alone: one thread sends write frames over loopback in a closed
// loop, and another acknowledges them.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <deque>

#include "base/check.h"
#include "protocol/frame_channel.h"
#include "runtime/data_listener.h"
#include "runtime/loop_thread.h"
#include "runtime/tcp_connector.h"
#include "tests/unit/runtime/test_authority.h"

namespace sidewinder {
namespace {

struct Options {
  bool uses_tls = false;
  int connection_count = 1;
  int queue_depth = 128;
  uint64_t request_size = kBlockSize;
  uint32_t max_poll_microseconds = kDefaultMaxPollDuration / 1us;
  double duration_seconds = 2;
};

// Answers a request with a reply, and a reply with the next request.
class Peer final : public FrameChannel::Handler {
 public:
  Peer(std::unique_ptr<Connection> connection, uint64_t request_size, uint64_t& frame_count)
      : channel_(std::move(connection), *this),
        data_(Buffer::AllocateZeroed(request_size)),
        frame_count_(frame_count) {}

  void SendRequest() { channel_.Send({.type = FrameType::kWrite, .length = data_.size()}, data_); }

 private:
  void HandleFrame(Frame frame) override {
    ++frame_count_;
    frame.header.IsReply() ? SendRequest() : channel_.Send({.type = FrameType::kWrite, .flags = kReplyFlag});
  }
  void HandleClose(absl::Status reason) override { SW_CHECK(absl::IsUnavailable(reason)); }

  FrameChannel channel_;
  const Buffer data_;
  uint64_t& frame_count_;
};

// One end of all connections.
struct Side {
  struct Sample {
    uint64_t frame_count;
    double cpu_seconds;
  };

  ~Side() {
    thread->Call([this] { peers.clear(); });
  }

  Sample TakeSample() const {
    return thread->Call([this] {
      timespec time;
      clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
      return Sample{frame_count, time.tv_sec + time.tv_nsec * 1e-9};
    });
  }

  const std::unique_ptr<LoopThread> thread;
  std::deque<Peer> peers;
  uint64_t frame_count = 0;
};

void RunBenchmark(const Options& options) {
  const TestAuthority authority;
  const auto get_transport_options = [&](const std::string& role) {
    return options.uses_tls ? TransportOptions{.tls = authority.IssueCertificate(role, role)}
                            : TransportOptions();
  };
  const auto connector = TcpConnector::Start(get_transport_options("host")).value();
  Side server{LoopThread::Start("server", options.max_poll_microseconds * 1us).value()};
  Side host{LoopThread::Start("host", options.max_poll_microseconds * 1us).value()};
  const auto accept = [&](DiskId, const PeerIdentity&, EstablishedSocket socket) {
    server.thread->Post([&, socket = std::move(socket)]() mutable {
      server.peers.emplace_back(CreateSocketConnection(server.thread->loop(), std::move(socket)),
                                options.request_size, server.frame_count);
    });
  };
  const auto listener = DataListener::Listen("127.0.0.1:0", get_transport_options("server"), accept).value();
  host.thread->Call([&] {
    const auto network = connector->CreateNetwork(host.thread->loop());
    for (int index = 0; index < options.connection_count; ++index) {
      const DiskEndpoint endpoint{fmt::format("127.0.0.1:{}", listener->GetPort()), "server"};
      Peer& peer =
          host.peers.emplace_back(network->Connect(endpoint), options.request_size, host.frame_count);
      for (int count = 0; count < options.queue_depth; ++count) peer.SendRequest();
    }
  });

  std::this_thread::sleep_for(500ms);  // Handshakes and warm-up.
  const Side::Sample host_start = host.TakeSample(), server_start = server.TakeSample();
  std::this_thread::sleep_for(options.duration_seconds * 1s);
  const Side::Sample host_end = host.TakeSample(), server_end = server.TakeSample();
  const double request_count = host_end.frame_count - host_start.frame_count;
  fmt::print("{:.0f} requests/s, CPU per request: sender {:.2f} us, receiver {:.2f} us\n",
             request_count / options.duration_seconds,
             (host_end.cpu_seconds - host_start.cpu_seconds) * 1e6 / request_count,
             (server_end.cpu_seconds - server_start.cpu_seconds) * 1e6 / request_count);
}

}  // namespace
}  // namespace sidewinder

int main(int argc, char** argv) {
  sidewinder::Options options;
  CLI::App app("Times the data transport over loopback");
  app.option_defaults()->always_capture_default();
  app.add_flag("--tls", options.uses_tls, "Use mutual TLS");
  app.add_option("--connections", options.connection_count, "Number of connections")
      ->check(CLI::PositiveNumber);
  app.add_option("--queue-depth", options.queue_depth, "Requests in flight per connection")
      ->check(CLI::PositiveNumber);
  app.add_option("--request-size", options.request_size, "A multiple of 512")
      ->check(CLI::Range(sidewinder::kSectorSize, sidewinder::kMaxDataLength));
  app.add_option("--max-poll-microseconds", options.max_poll_microseconds, "0 disables polling");
  app.add_option("--seconds", options.duration_seconds, "Length of the timed part")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  sidewinder::RunBenchmark(options);
}
