#include <fmt/format.h>
#include <sys/un.h>

#include <deque>
#include <fstream>

#include "absl/container/flat_hash_set.h"
#include "base/check.h"
#include "bench/floor/floor.h"
#include "bench/floor/floor_socket.h"
#include "runtime/tcp_socket.h"

namespace sidewinder::cpu_floor {
namespace {

// Blocks, and refuses every option but NBD_OPT_GO.
void NegotiateExport(int descriptor, uint64_t volume_size) {
  const auto send_message = [&](const auto& message) {
    SW_CHECK(write(descriptor, &message, sizeof(message)) > 0);
  };
  const auto skip_input = [&](size_t size) {
    std::vector<uint8_t> input(size);
    SW_CHECK(size == 0 || recv(descriptor, input.data(), size, MSG_WAITALL) > 0);
  };
  nbd::OptionHeader header;
  const auto send_reply = [&](nbd::OptionReplyType type, uint32_t length) {
    send_message(nbd::OptionReplyHeader{.option = header.option, .type = type, .length = length});
  };
  send_message(nbd::Greeting{});
  skip_input(sizeof(nbd::Be32));
  while (true) {
    SW_CHECK(recv(descriptor, &header, sizeof(header), MSG_WAITALL) > 0);
    skip_input(header.length);
    if (header.option == nbd::Option::kGo) break;
    send_reply(nbd::OptionReplyType::kErrorUnsupported, 0);
  }
  send_reply(nbd::OptionReplyType::kInfo, sizeof(nbd::ExportInfo));
  send_message(nbd::ExportInfo{.description = {volume_size, nbd::kHasFlags}});
  send_reply(nbd::OptionReplyType::kAck, 0);
}

// Serves its latest guest connection.
class Volume {
 public:
  Volume(Ring& ring, const std::filesystem::path& directory, uint16_t index, uint64_t size) : index_(index) {
    for (const char* name : {"server0.port", "server1.port"}) {
      std::string port;
      std::ifstream(directory / name) >> port;
      descriptors_.push_back(StartTcpConnect(ParseNumericAddress("127.0.0.1:" + port).value()[0]).value());
      servers_.emplace_back(ring, descriptors_.back().get(), /*is_encrypted=*/true, nbd::Command::kRead,
                            std::bind_front(&Volume::HandleReply, this));
    }
    accept_completion_ = [this, &ring, size](int descriptor) {
      NegotiateExport(descriptor, size);
      guests_.emplace_back(ring, descriptor, /*is_encrypted=*/false, nbd::Command::kWrite,
                           std::bind_front(&Volume::HandleRequest, this));
    };
    sockaddr_un address{.sun_family = AF_UNIX};
    fmt::format_to_n(address.sun_path, sizeof(address.sun_path) - 1, "{}/{}.nbd", directory.string(), index);
    const int listener = descriptors_.emplace_back(socket(AF_UNIX, SOCK_STREAM, 0)).get();
    SW_CHECK(bind(listener, reinterpret_cast<sockaddr*>(&address), sizeof(address)) == 0 &&
             listen(listener, 1) == 0);
    io_uring_prep_multishot_accept(ring.AddEntry(accept_completion_), listener, nullptr, nullptr, 0);
  }

 private:
  void HandleRequest(Socket& /*guest*/, Header header, Bytes payload) {
    header.flags = index_;
    if (header.command == nbd::Command::kRead)
      return servers_[index_ % 2].SendMessage(nbd::AsBytes(header), {});
    SW_CHECK(header.command == nbd::Command::kWrite);
    for (Socket& server : servers_) server.SendMessage(nbd::AsBytes(header), payload);
  }

  void HandleReply(Socket& /*server*/, const Header& header, Bytes payload) {
    if (header.command == nbd::Command::kWrite) {
      const auto [entry, is_first_reply] = half_written_cookies_.insert(uint64_t{header.cookie});
      if (is_first_reply) return;
      half_written_cookies_.erase(entry);
    }
    guests_.back().SendMessage(nbd::AsBytes(nbd::SimpleReply{.cookie = header.cookie}), payload);
  }

  const uint16_t index_;
  std::vector<FileDescriptor> descriptors_;
  std::deque<Socket> servers_;
  std::deque<Socket> guests_;
  absl::flat_hash_set<uint64_t> half_written_cookies_;
  Completion accept_completion_;
};

}  // namespace

void RunHost(const std::filesystem::path& directory, const std::vector<uint16_t>& volume_indexes,
             uint64_t volume_size) {
  Ring ring;
  std::deque<Volume> volumes;
  for (const uint16_t index : volume_indexes) volumes.emplace_back(ring, directory, index, volume_size);
  ring.Run();
}

}  // namespace sidewinder::cpu_floor
