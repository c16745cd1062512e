// Compares three ways for an event loop to serve sockets; see journal/event-loop.md.
//
//   g++ -O2 -std=c++20 echo.cc -luring -o echo && ./echo poll|completion|epoll CONNECTION_COUNT
//
// One thread owns both ends of each loopback TCP connection and bounces one 4 KiB message on each, so the
// result is the CPU time of one send and one receive without any wake-up.

#include <arpa/inet.h>
#include <liburing.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/epoll.h>

#include <array>
#include <cassert>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <string>
#include <vector>

namespace {

constexpr int kMessageSize = 4096;
constexpr int kMessageCount = 300000;
constexpr unsigned kRingSize = 256;  // Limits CONNECTION_COUNT to 64.

using Message = std::array<char, kMessageSize>;

std::vector<int> CreateConnections(int connection_count) {
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t length = sizeof(address);
  bind(listener, generic_address, length);
  listen(listener, 1);
  getsockname(listener, generic_address, &length);
  std::vector<int> sockets;
  for (int index = 0; index < connection_count; ++index) {
    sockets.push_back(socket(AF_INET, SOCK_STREAM, 0));
    connect(sockets.back(), generic_address, length);
    sockets.push_back(accept(listener, nullptr, nullptr));
    send(sockets.back(), Message().data(), kMessageSize, 0);
  }
  const int enabled = 1;
  for (const int socket : sockets) setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  return sockets;
}

void EchoMessage(int socket) {
  static Message message;
  send(socket, message.data(), recv(socket, message.data(), kMessageSize, MSG_DONTWAIT), MSG_DONTWAIT);
}

// Calls `handle_completion`, which returns the number of messages that it echoed.
template <typename Handler>
void RunRing(io_uring& ring, Handler handle_completion) {
  for (int message_count = 0; message_count < kMessageCount;) {
    io_uring_submit_and_wait(&ring, 1);
    io_uring_cqe* completions[kRingSize];
    const unsigned count = io_uring_peek_batch_cqe(&ring, completions, kRingSize);
    for (unsigned index = 0; index < count; ++index) message_count += handle_completion(*completions[index]);
    io_uring_cq_advance(&ring, count);
  }
}

// The product's way: single-shot polls in the ring, then recv and send.
void RunPoll(io_uring& ring, const std::vector<int>& sockets) {
  const auto submit_poll = [&](int socket) {
    io_uring_sqe* entry = io_uring_get_sqe(&ring);
    io_uring_prep_poll_add(entry, socket, POLLIN);
    entry->user_data = socket;
  };
  for (const int socket : sockets) submit_poll(socket);
  RunRing(ring, [&](const io_uring_cqe& completion) {
    EchoMessage(completion.user_data);
    submit_poll(completion.user_data);
    return 1;
  });
}

// One system call per iteration: multishot receives into provided buffers, and sends in the ring.
void RunCompletion(io_uring& ring, const std::vector<int>& sockets) {
  alignas(4096) static io_uring_buf entries[kRingSize];
  static Message buffers[kRingSize];
  for (uint16_t id = 0; id < kRingSize; ++id)
    entries[id] = {reinterpret_cast<uint64_t>(&buffers[id]), kMessageSize, id};
  uint16_t& tail = entries[0].resv;
  tail = kRingSize;
  io_uring_buf_reg registration{.ring_addr = reinterpret_cast<uint64_t>(entries), .ring_entries = kRingSize};
  io_uring_register_buf_ring(&ring, &registration, 0);
  for (const int socket : sockets) {
    io_uring_sqe* entry = io_uring_get_sqe(&ring);
    io_uring_prep_recv_multishot(entry, socket, nullptr, 0, 0);
    entry->flags = IOSQE_BUFFER_SELECT;
    entry->user_data = socket;
  }
  RunRing(ring, [&](const io_uring_cqe& completion) {
    assert((completion.flags & IORING_CQE_F_MORE) != 0);
    io_uring_sqe* entry = io_uring_get_sqe(&ring);
    io_uring_prep_send(entry, completion.user_data, &buffers[completion.flags >> IORING_CQE_BUFFER_SHIFT],
                       completion.res, 0);
    entry->flags = IOSQE_CQE_SKIP_SUCCESS;
    ++tail;  // Buffers are reused in order, so this one is sent long before its next use.
    return 1;
  });
}

void RunEpoll(const std::vector<int>& sockets) {
  const int epoll = epoll_create1(0);
  for (const int socket : sockets) {
    epoll_event event{EPOLLIN, {.fd = socket}};
    epoll_ctl(epoll, EPOLL_CTL_ADD, socket, &event);
  }
  for (int message_count = 0; message_count < kMessageCount;) {
    epoll_event events[kRingSize];
    const int count = epoll_wait(epoll, events, kRingSize, -1);
    for (int index = 0; index < count; ++index, ++message_count) EchoMessage(events[index].data.fd);
  }
}

}  // namespace

int main(int argc, char** argv) {
  assert(argc == 3);
  const std::string mode = argv[1];
  const std::vector<int> sockets = CreateConnections(std::atoi(argv[2]));
  io_uring ring;
  io_uring_queue_init(kRingSize, &ring, IORING_SETUP_COOP_TASKRUN);
  mode == "poll"         ? RunPoll(ring, sockets)
  : mode == "completion" ? RunCompletion(ring, sockets)
                         : RunEpoll(sockets);
  std::printf("%.2f us per message\n", 1e6 * std::clock() / CLOCKS_PER_SEC / kMessageCount);
}
