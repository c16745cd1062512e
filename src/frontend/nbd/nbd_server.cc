#include "frontend/nbd/nbd_server.h"

#include <spdlog/spdlog.h>

namespace sidewinder {

static_assert(NbdServer::kMaxConnectionBytes >= BlockDevice::kMaxTransferSize);

NbdServer::NbdServer(EventLoop& loop, std::string export_name, BlockDevice& device)
    : loop_(loop), export_name_(std::move(export_name)), device_(device) {}

void NbdServer::CloseDroppedConnections() {
  for (nbd::Session& session : sessions_) session.CloseIfHungUp();
  RemoveFinishedSessions();
}

void NbdServer::CloseDroppedConnectionsWithUnreadInput() {
  for (nbd::Session& session : sessions_) {
    if (!session.has_disconnect_request()) session.CloseIfHungUp();
  }
  RemoveFinishedSessions();
}

void NbdServer::CloseEarlierDroppedConnections(const nbd::Session& session) {
  for (nbd::Session& other : sessions_) {
    if (other.connection_index() < session.connection_index() && !other.has_disconnect_request())
      other.CloseIfHungUp();
  }
}

void NbdServer::AddConnection(std::unique_ptr<Connection> connection,
                              nbd::Session::FinalInputReader read_final_input, uint64_t process_id,
                              nbd::PeerKind peer_kind) {
  CloseDroppedConnections();
  if (sessions_.size() == kMaxConnectionCount) {
    spdlog::warn("volume={}: refusing an NBD connection: the limit is {}", export_name_, kMaxConnectionCount);
    return handle_loss_(process_id);
  }
  nbd::Session::Owner& owner = *this;
  sessions_.emplace_back(owner, loop_, device_, export_name_, std::move(connection),
                         std::move(read_final_input), process_id, peer_kind, next_connection_index_++);
}

void NbdServer::CloseConnections() {
  for (nbd::Session& session : sessions_) session.Close();
}

void NbdServer::CloseProcessConnections(uint64_t process_id) {
  for (nbd::Session& session : sessions_) {
    if (session.process_id() == process_id && !session.IsClosed()) session.Close();
  }
}

bool NbdServer::HasActiveSession() const { return std::ranges::any_of(sessions_, &nbd::Session::IsActive); }

bool NbdServer::HasFinalRequests() const {
  return std::ranges::any_of(sessions_, &nbd::Session::HasFinalRequests);
}

size_t NbdServer::CountFinalWrites() const {
  size_t write_count = 0;
  for (const nbd::Session& session : sessions_) write_count += session.CountFinalWrites();
  return write_count;
}

const nbd::Session* NbdServer::FindSession(BlockDevice::ClientId client) const {
  const auto session = std::ranges::find(sessions_, client, [](const nbd::Session& other) { return &other; });
  return session != sessions_.end() ? &*session : nullptr;
}

bool NbdServer::RequestMemory(const nbd::Session& session, uint64_t byte_count) {
  const uint64_t connection_byte_count = session.GetBufferedByteCount() + byte_count;
  if (connection_byte_count > kReservedConnectionBytes) {
    uint64_t shared_byte_count = 0;
    bool has_shared_memory = false;  // In any connection of the process.
    for (const nbd::Session& other : sessions_) {
      const uint64_t held_byte_count =
          &other == &session ? connection_byte_count : other.GetBufferedByteCount();
      shared_byte_count += held_byte_count - std::min(held_byte_count, kReservedConnectionBytes);
      has_shared_memory |= other.process_id() == session.process_id() &&
                           other.GetBufferedByteCount() > kReservedConnectionBytes;
    }
    memory_queue_.remove_if(std::mem_fn(&nbd::Session::IsClosed));
    const bool is_queued = std::ranges::count(memory_queue_, &session) > 0;
    if (!is_queued && session.GetBufferedByteCount() > kReservedConnectionBytes) {
      return memory_queue_.empty() && connection_byte_count <= kMaxConnectionBytes &&
             shared_byte_count <= kMaxSharedBytes - BlockDevice::kMaxTransferSize;
    }
    if (!is_queued) memory_queue_.push_back(&session);
    const auto first_of_process =
        std::ranges::find(memory_queue_, session.process_id(), &nbd::Session::process_id);
    const bool is_next = *(has_shared_memory ? memory_queue_.begin() : first_of_process) == &session;
    if (!is_next ||
        shared_byte_count > kMaxSharedBytes + (has_shared_memory ? 0 : BlockDevice::kMaxTransferSize)) {
      if (!stall_timer_.IsPending()) stall_timer_.Start(kStallTimeout, [this] { CloseStalledSession(); });
      return false;
    }
  }
  if (memory_queue_.remove(&session) > 0) HandleRelease();  // The next in the queue may fit too.
  if (memory_queue_.empty() && stall_timer_.IsPending()) stall_timer_.Cancel();
  return true;
}

void NbdServer::CloseStalledSession() {
  constexpr Duration kCheckInterval = 10ms;
  if (memory_queue_.empty()) return;
  stall_timer_.Start(kCheckInterval, [this] { CloseStalledSession(); });
  const auto stalled = std::ranges::find_if(sessions_, [](const nbd::Session& session) {
    return session.GetBufferedByteCount() > kReservedConnectionBytes &&
           session.GetStallDuration() >= kStallTimeout;
  });
  if (stalled == sessions_.end()) return;
  spdlog::warn("volume={}: closing a stalled NBD connection: another waits for its buffered_bytes={}",
               export_name_, stalled->GetBufferedByteCount());
  HandleLoss(*stalled);
  stalled->Close();
}

bool NbdServer::CanStartBlockStatus(const nbd::Session& session) const {
  size_t request_count = 0;
  for (const nbd::Session& other : sessions_) request_count += other.GetBlockStatusCount();
  return session.GetBlockStatusCount() == 0 || request_count < kMaxBlockStatusCount;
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
  memory_queue_.remove_if(std::mem_fn(&nbd::Session::IsClosed));
  sessions_.remove_if(
      [](const nbd::Session& session) { return session.IsClosed() && session.GetRequestCount() == 0; });
}

}  // namespace sidewinder
