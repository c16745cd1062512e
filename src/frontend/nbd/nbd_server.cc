#include "frontend/nbd/nbd_server.h"

#include <spdlog/spdlog.h>

namespace sidewinder {

static_assert(NbdServer::kMaxConnectionBytes >= BlockDevice::kMaxTransferSize);

NbdServer::NbdServer(EventLoop& loop, std::string export_name, BlockDevice& device)
    : loop_(loop), export_name_(std::move(export_name)), device_(device) {}

void NbdServer::CloseDroppedConnections() {
  for (nbd::Session& session : sessions_) session.CloseIfHungUp();
}

void NbdServer::AddConnection(std::unique_ptr<Connection> connection,
                              nbd::Session::FinalInputReader read_final_input) {
  CloseDroppedConnections();
  RemoveFinishedSessions();
  if (sessions_.size() == kMaxConnectionCount) {
    spdlog::warn("volume={}: refusing an NBD connection: the limit is {}", export_name_, kMaxConnectionCount);
    return;
  }
  nbd::Session::Owner& owner = *this;
  sessions_.emplace_back(owner, loop_, device_, export_name_, std::move(connection),
                         std::move(read_final_input));
}

void NbdServer::CloseConnections() {
  for (nbd::Session& session : sessions_) session.Close();
}

bool NbdServer::HasActiveSession() const { return std::ranges::any_of(sessions_, &nbd::Session::IsActive); }

bool NbdServer::HasMemoryFor(const nbd::Session& session, uint64_t byte_count) const {
  const uint64_t connection_byte_count = session.GetBufferedByteCount() + byte_count;
  if (connection_byte_count <= kReservedConnectionBytes) return true;
  uint64_t total_byte_count = byte_count;
  for (const nbd::Session& session : sessions_) total_byte_count += session.GetBufferedByteCount();
  return connection_byte_count <= kMaxConnectionBytes && total_byte_count <= kMaxSharedBytes;
}

void NbdServer::HandleRelease() {
  if (!has_waiting_session_ || std::exchange(is_resume_posted_, true)) return;
  loop_.Post(scope_.Bind([this] { ResumeSessions(); }));
}

void NbdServer::ResumeSessions() {
  is_resume_posted_ = false;
  // Rotates the list, so that the same session is not always the first to get the released memory.
  if (!sessions_.empty()) sessions_.splice(sessions_.end(), sessions_, sessions_.begin());
  for (nbd::Session& session : sessions_) session.Resume();
  RemoveFinishedSessions();
  has_waiting_session_ = std::ranges::any_of(sessions_, &nbd::Session::IsWaiting);
}

void NbdServer::RemoveFinishedSessions() {
  sessions_.remove_if(
      [](const nbd::Session& session) { return session.IsClosed() && session.GetRequestCount() == 0; });
}

}  // namespace sidewinder
