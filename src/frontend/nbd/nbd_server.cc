#include "frontend/nbd/nbd_server.h"

#include <spdlog/spdlog.h>

namespace sidewinder {

static_assert(NbdServer::kMaxConnectionBytes >= BlockDevice::kMaxTransferSize);

NbdServer::NbdServer(EventLoop& loop, std::string export_name, BlockDevice& device)
    : loop_(loop), export_name_(std::move(export_name)), device_(device) {}

void NbdServer::CloseDroppedConnections() {
  for (Client& client : clients_) {
    if (!client.session->IsClosed() && client.has_hung_up()) client.session->Close();
  }
}

void NbdServer::AddConnection(std::unique_ptr<Connection> connection, HangupCheck has_hung_up) {
  CloseDroppedConnections();
  RemoveFinishedSessions();
  if (clients_.size() == kMaxConnectionCount) {
    spdlog::warn("volume={}: refusing an NBD connection: the limit is {}", export_name_, kMaxConnectionCount);
    return;
  }
  nbd::Session::Owner& owner = *this;
  clients_.push_back(
      {std::make_unique<nbd::Session>(owner, loop_, device_, export_name_, std::move(connection)),
       std::move(has_hung_up)});
}

void NbdServer::CloseConnections() {
  for (Client& client : clients_) client.session->Close();
}

bool NbdServer::HasOpenConnection() const {
  return std::ranges::any_of(clients_, [](const Client& client) { return !client.session->IsClosed(); });
}

bool NbdServer::HasMemoryFor(const nbd::Session& session, uint64_t byte_count) const {
  const uint64_t connection_byte_count = session.GetBufferedByteCount() + byte_count;
  if (connection_byte_count <= kReservedConnectionBytes) return true;
  uint64_t total_byte_count = byte_count;
  for (const Client& client : clients_) total_byte_count += client.session->GetBufferedByteCount();
  return connection_byte_count <= kMaxConnectionBytes && total_byte_count <= kMaxSharedBytes;
}

void NbdServer::HandleRelease() {
  if (!has_waiting_session_ || std::exchange(is_resume_posted_, true)) return;
  loop_.Post(scope_.Bind([this] { ResumeSessions(); }));
}

void NbdServer::ResumeSessions() {
  is_resume_posted_ = false;
  // Rotates the list, so that the same session is not always the first to get the released memory.
  if (!clients_.empty()) clients_.splice(clients_.end(), clients_, clients_.begin());
  for (Client& client : clients_) client.session->Resume();
  RemoveFinishedSessions();
  has_waiting_session_ = std::any_of(clients_.begin(), clients_.end(),
                                     [](const Client& client) { return client.session->IsWaiting(); });
}

void NbdServer::RemoveFinishedSessions() {
  clients_.remove_if([](const Client& client) {
    return client.session->IsClosed() && client.session->GetRequestCount() == 0;
  });
}

}  // namespace sidewinder
