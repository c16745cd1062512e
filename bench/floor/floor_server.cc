#include <deque>
#include <fstream>
#include <thread>

#include "base/buffer.h"
#include "base/check.h"
#include "bench/floor/floor.h"
#include "bench/floor/floor_socket.h"
#include "disk/disk_file.h"
#include "runtime/tcp_socket.h"

namespace sidewinder::cpu_floor {
namespace {

struct DiskRequest {
  Socket& socket;
  Header header;
  Buffer buffer;
  Completion completion;
};

void SendReply(Socket& socket, const Header& header, Bytes data, ssize_t result) {
  SW_CHECK(std::cmp_equal(result, data.size()));
  socket.SendMessage(nbd::AsBytes(header), header.command == nbd::Command::kRead ? data : Bytes());
}

void ExecuteRequest(Ring& ring, const DiskFile& disk, off_t offset, Socket& socket, const Header& header,
                    Bytes payload) {
  const int descriptor = disk.descriptor.get();
  const bool is_write = !payload.empty();
  if (disk.is_memory_backed && is_write)
    return SendReply(socket, header, payload, pwrite(descriptor, payload.data(), payload.size(), offset));
  const Buffer buffer = is_write ? Buffer::CopyFrom(payload) : Buffer::Allocate(header.length);
  if (disk.is_memory_backed)
    return SendReply(socket, header, buffer.span(), pread(descriptor, buffer.data(), buffer.size(), offset));

  auto* request = new DiskRequest{socket, header, buffer};
  request->completion = [request](int result) {
    SendReply(request->socket, request->header, request->buffer.span(), result);
    delete request;
  };
  io_uring_sqe* entry = ring.AddEntry(request->completion);
  io_uring_prep_rw(is_write ? IORING_OP_WRITE : IORING_OP_READ, entry, descriptor, buffer.data(),
                   buffer.size(), offset);
  entry->rw_flags = is_write ? RWF_DSYNC : 0;
}

// Receives the descriptors of its connections through the pipe `input`.
void ServeConnections(int input, const std::vector<DiskFile>& disks, uint64_t volume_size) {
  Ring ring;
  const auto handle_request = [&](Socket& socket, const Header& header, Bytes payload) {
    const uint64_t offset = header.flags / disks.size() * volume_size + header.offset;
    ExecuteRequest(ring, disks[header.flags % disks.size()], static_cast<off_t>(offset), socket, header,
                   payload);
  };
  std::deque<Socket> sockets;
  int descriptor = -1;
  Completion add_socket = [&](int size) {
    if (size > 0)
      sockets.emplace_back(ring, descriptor, /*is_encrypted=*/true, nbd::Command::kWrite, handle_request);
    io_uring_prep_read(ring.AddEntry(add_socket), input, &descriptor, sizeof(descriptor), 0);
  };
  add_socket(0);
  ring.Run();
}

}  // namespace

void RunServer(const std::filesystem::path& port_path, const std::vector<std::filesystem::path>& disk_paths,
               uint64_t volume_size, int thread_count) {
  std::vector<DiskFile> disks;
  for (const auto& path : disk_paths) disks.push_back(OpenDiskFile(path).value());
  std::vector<std::array<int, 2>> pipes(thread_count);
  for (auto& descriptors : pipes) {
    SW_CHECK(pipe(descriptors.data()) == 0);
    std::thread(ServeConnections, descriptors[0], std::cref(disks), volume_size).detach();
  }
  const FileDescriptor listener = ListenOnTcpAddress("127.0.0.1:0").value();
  SW_CHECK(fcntl(listener.get(), F_SETFL, 0) == 0);
  const std::string temporary_path = port_path.string() + ".new";
  std::ofstream(temporary_path) << GetLocalPort(listener);
  std::filesystem::rename(temporary_path, port_path);
  for (size_t index = 0;; ++index) {
    const int descriptor = accept(listener.get(), nullptr, nullptr);
    SW_CHECK(descriptor >= 0 && write(pipes[index % pipes.size()][1], &descriptor, sizeof(descriptor)) > 0);
  }
}

}  // namespace sidewinder::cpu_floor
