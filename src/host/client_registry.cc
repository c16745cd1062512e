#include "host/client_registry.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <sstream>

#include "service/files.h"

namespace sidewinder {
namespace {

ProcessIdentity IdentifyProcess(uint64_t process_id) {
  constexpr int kSkippedFieldCount = 19;  // Between `comm` and `starttime`; see proc(5).
  const std::string text = ReadFile(fmt::format("/proc/{}/stat", process_id)).value_or("");
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  std::string field;
  for (int index = 0; index < kSkippedFieldCount; ++index) fields >> field;
  ProcessIdentity process{process_id};
  return fields >> process.start_time ? process : ProcessIdentity();
}

}  // namespace

ProcessIdentity GetPeerProcess(int descriptor) {
  ucred credentials{};
  socklen_t size = sizeof(credentials);
  getsockopt(descriptor, SOL_SOCKET, SO_PEERCRED, &credentials, &size);
  return IdentifyProcess(credentials.pid);
}

ClientRegistry::ClientRegistry(std::filesystem::path path) : path_(std::move(path)) {
  std::istringstream text(ReadFile(path_).value_or(""));
  for (Entry entry; text >> entry.process.process_id >> entry.process.start_time >> entry.sequence;) {
    if (IdentifyProcess(entry.process.process_id) == entry.process) entries_.push_back(entry);
  }
  StoreEntries();
}

std::shared_ptr<void> ClientRegistry::AddConnection(ProcessIdentity process, uint64_t sequence) {
  if (process == ProcessIdentity()) return nullptr;
  // A reconnection replaces the lost connection.
  auto entry = std::ranges::find_if(
      entries_, [&](const Entry& other) { return other.is_retained && other.process == process; });
  if (entry == entries_.end()) {
    entry = entries_.insert(entries_.end(), {process});
  }
  entry->sequence = sequence;
  entry->is_retained = false;
  StoreEntries();
  return {nullptr, scope_.Bind([this, entry](void*) {
            entries_.erase(entry);
            StoreEntries();
          })};
}

void ClientRegistry::RetainConnections() {
  scope_.Reset();
  for (Entry& entry : entries_) entry.is_retained = true;
}

bool ClientRegistry::HasConnectionBefore(ProcessIdentity process, uint64_t sequence) const {
  return std::ranges::any_of(
      entries_, [&](const Entry& entry) { return entry.process == process && entry.sequence < sequence; });
}

void ClientRegistry::StoreEntries() const {
  std::string text;
  for (const Entry& entry : entries_)
    text += fmt::format("{} {} {}\n", entry.process.process_id, entry.process.start_time, entry.sequence);
  if (text.empty()) {
    unlink(path_.c_str());
  } else if (const absl::Status status = ReplaceFile(path_, text, {.mode = 0600}); !status.ok()) {
    spdlog::error(status.ToString());
  }
}

}  // namespace sidewinder
