#include "attachment/waiting_writers.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "attachment/peer_link.h"
#include "attachment/peer_writes.h"
#include "base/qemu.h"

namespace sidewinder {
namespace {

// Of each stored table. It has room for one process per NBD connection.
constexpr int kMaxProcessCount = 64;
constexpr Duration kClientStoreInterval = 200ms;

MonotonicTime DecodeStoredTime(int64_t nanoseconds) { return MonotonicTime(Duration(nanoseconds)); }

Duration GetMaxReconnectDelay(Duration outage_duration) {
  return std::min(outage_duration + kMinQemuRetryInterval, kMaxQemuRetryInterval) + kQemuResendTimeout;
}

}  // namespace

bool WaitingWriters::IsConnected(uint64_t process_id) const {
  return std::ranges::any_of(clients_,
                             [&](const auto& entry) { return entry.second.process_id == process_id; });
}

void WaitingWriters::EvictAbsentProcess(auto& entries) {
  if (entries.size() < kMaxProcessCount) return;
  auto entry =
      std::ranges::find_if(entries, [this](const auto& other) { return !IsConnected(other.process_id()); });
  if (entry == entries.end()) entry = entries.begin();
  revoke_process_(entry->process_id());
  entries.erase(entry);
}

int WaitingWriters::FindWriterIndex(BlockDevice::ClientId client) const {
  const auto entry = clients_.find(client);
  for (int index = 0; entry != clients_.end() && index < stored_.writers_size(); ++index) {
    if (stored_.writers(index).process_id() == entry->second.process_id) return index;
  }
  return -1;
}

void WaitingWriters::EraseWriter(int index) {
  stored_.mutable_writers()->DeleteSubrange(index, 1);
  state_file_.StoreWriters(stored_);
}

void WaitingWriters::AddClient(BlockDevice::ClientId client, uint64_t process_id, bool is_vm) {
  Client& entry =
      clients_[client] = {.process_id = process_id, .is_vm = is_vm, .connect_time = loop_.GetTime()};
  for (const pb::StoredWriters::Client& stored_client : stored_.clients()) {
    const MonotonicTime seen_time = DecodeStoredTime(stored_client.seen_nanoseconds());
    if (stored_client.process_id() == process_id && seen_time < start_time_ &&
        entry.connect_time < start_time_ + GetMaxReconnectDelay(start_time_ - seen_time))
      entry.outage_time = seen_time;
  }
  if (is_migrating_) StoreClients();
}

MonotonicTime WaitingWriters::GetInputTime() const {
  if (loop_.GetTime() < stall_end_time_) return stall_start_time_;
  // The peer admits a connection only once this host has answered, or has been silent for that long.
  return store_time_ && loop_.GetTime() >= *store_time_ + PeerLink::kExchangeTimeout ? *store_time_
                                                                                     : loop_.GetTime();
}

void WaitingWriters::StoreClients() {
  if (store_time_ && loop_.GetTime() >= *store_time_ + PeerLink::kExchangeTimeout) {
    stall_start_time_ = GetInputTime();
    stall_end_time_ = loop_.GetTime() + kClientStoreInterval;
  }
  previous_store_time_ = std::exchange(store_time_, std::nullopt).value_or(loop_.GetTime());
  if (clients_.empty()) return;
  store_time_ = loop_.GetTime();
  auto& stored_clients = *stored_.mutable_clients();
  for (const auto& [client, entry] : clients_) {
    if (entry.outage_time && loop_.GetTime() < entry.connect_time + kQemuResendTimeout) continue;
    EraseStoredClient(entry.process_id);
    EvictAbsentProcess(stored_clients);
    pb::StoredWriters::Client& stored_client = *stored_clients.Add();
    stored_client.set_process_id(entry.process_id);
    stored_client.set_seen_nanoseconds(loop_.GetTime().time_since_epoch() / 1ns);
  }
  state_file_.StoreWriters(stored_);
  client_timer_.Start(kClientStoreInterval, [this] { StoreClients(); });
}

void WaitingWriters::EraseStoredClient(uint64_t process_id) {
  auto& stored_clients = *stored_.mutable_clients();
  const auto entry = std::ranges::find(stored_clients, process_id, &pb::StoredWriters::Client::process_id);
  if (entry != stored_clients.end()) stored_clients.erase(entry);
}

void WaitingWriters::BackdateFinalWrites(BlockDevice::ClientId client) {
  const auto entry = clients_.find(client);
  MonotonicTime write_time = GetInputTime();
  // A stall lasts at least kExchangeTimeout, so an earlier completion preceded it.
  if (entry == clients_.end() || entry->second.write_time <= write_time ||
      finish_time_ >= write_time + PeerLink::kExchangeTimeout)
    return;
  entry->second.write_time = write_time;
  for (const auto& [other_client, other_entry] : clients_)
    write_time = std::max(write_time, other_entry.write_time.value_or(write_time));
  last_write_time_ = std::min(last_write_time_, write_time);
}

void WaitingWriters::RemoveClient(BlockDevice::ClientId client) {
  BackdateFinalWrites(client);
  const int index = FindWriterIndex(client);
  const auto node = clients_.extract(client);
  if (node.empty() || IsConnected(node.mapped().process_id)) return;
  EraseStoredClient(node.mapped().process_id);
  if (index >= 0) return EraseWriter(index);
  if (is_migrating_) state_file_.StoreWriters(stored_);
}

void WaitingWriters::SetMigrating(bool is_migrating) {
  is_migrating_ = is_migrating;
  if (is_migrating) {
    if (stored_.write_deadline_nanoseconds() == 0) StoreWriteDeadline(untracked_write_time_);
    return StoreClients();
  }
  client_timer_.Cancel();
  store_time_.reset();
  for (auto& [client, entry] : clients_) entry.outage_time = entry.write_time = std::nullopt;
  if (!stored_.clients().empty() || stored_.write_deadline_nanoseconds() != 0) {
    untracked_write_time_ = std::max(untracked_write_time_, GetWriteTimeBound());
    stored_.clear_clients();
    StoreWriteDeadline({});
  }
  for (int index = stored_.writers_size() - 1; index >= 0; --index) {
    if (!stored_.writers(index).is_superseded()) EraseWriter(index);
  }
}

void WaitingWriters::SupersedeAll() {
  for (pb::StoredWriters::Writer& writer : *stored_.mutable_writers()) writer.set_is_superseded(true);
  for (const pb::StoredWriters::Client& stored_client : stored_.clients()) {
    if (!IsConnected(stored_client.process_id())) revoke_process_(stored_client.process_id());
  }
  state_file_.StoreWriters(stored_);
}

std::string_view WaitingWriters::GetWaitReason(MonotonicTime peer_reply_time) const {
  constexpr Duration kPeerReplyLifetime = 2s;  // Longer than the interval of idle polls.
  constexpr Duration kMaxUnreportedWait = 2s;
  for (const auto& [client, entry] : clients_) {
    const int index = FindWriterIndex(client);
    if (index < 0 || stored_.writers(index).is_superseded()) continue;
    const pb::StoredWriters::Writer& writer = stored_.writers(index);
    const bool has_outage = writer.outage_nanoseconds() != 0;
    if (loop_.GetTime() >= peer_reply_time + kPeerReplyLifetime &&
        (has_outage ||
         loop_.GetTime() >= DecodeStoredTime(writer.start_nanoseconds()) + kMaxUnreportedWait)) {
      return "an NBD client's write waits for the other host to confirm that its client has not resumed. "
             "If it has not, detach that host";
    }
    const auto write_time =
        entry.is_vm ? std::max(peer_write_time_, peer_write_time_bound_) : peer_write_time_;
    if (has_outage && write_time >= DecodeStoredTime(writer.outage_nanoseconds()) + kMinWaitDuration) {
      return "an NBD client's write may be older than writes on the other host, since this daemon was down. "
             "Detach the host whose QEMU is not in use";
    }
  }
  return "";
}

bool WaitingWriters::IsSuperseded(BlockDevice::ClientId client) const {
  const int index = stored_.writers().empty() ? -1 : FindWriterIndex(client);
  return index >= 0 && stored_.writers(index).is_superseded();
}

std::vector<uint64_t> WaitingWriters::ListSupersededProcesses() const {
  std::vector<uint64_t> process_ids;
  for (const pb::StoredWriters::Writer& writer : stored_.writers()) {
    if (writer.is_superseded()) process_ids.push_back(writer.process_id());
  }
  return process_ids;
}

void WaitingWriters::StoreWriteDeadline(MonotonicTime deadline) {
  stored_.set_write_deadline_nanoseconds(deadline.time_since_epoch() / 1ns);
  state_file_.StoreWriters(stored_);
}

MonotonicTime WaitingWriters::GetWriteTimeBound() const {
  return std::min(loop_.GetTime(), DecodeStoredTime(stored_.write_deadline_nanoseconds()));
}

bool WaitingWriters::StartWrite(BlockDevice::ClientId client, bool is_held, bool is_destination) {
  if (loop_.GetTime() > DecodeStoredTime(stored_.write_deadline_nanoseconds()))
    StoreWriteDeadline(loop_.GetTime() + kClientStoreInterval);
  const auto entry = clients_.find(client);
  if (entry != clients_.end()) entry->second.write_time = loop_.GetTime();
  if (is_held && entry != clients_.end() && FindWriterIndex(client) < 0) {
    EvictAbsentProcess(*stored_.mutable_writers());
    pb::StoredWriters::Writer& writer = *stored_.add_writers();
    writer.set_id(loop_.GenerateRandom());
    writer.set_process_id(entry->second.process_id);
    writer.set_is_destination(is_destination);
    if (entry->second.outage_time && loop_.GetTime() < entry->second.connect_time + kQemuResendTimeout)
      writer.set_outage_nanoseconds(entry->second.outage_time->time_since_epoch() / 1ns);
    if (loop_.GetTime() >= GetInputTime() + kQemuResendTimeout && writer.outage_nanoseconds() == 0)
      writer.set_outage_nanoseconds(GetInputTime().time_since_epoch() / 1ns);
    writer.set_start_nanoseconds(loop_.GetTime().time_since_epoch() / 1ns);
    state_file_.StoreWriters(stored_);
  }
  const size_t superseded_count = ListSupersededPeerWriters().size();
  last_write_time_ = loop_.GetTime();
  if (entry != clients_.end() && entry->second.is_vm) vm_write_time_ = last_write_time_;
  if (write_count_++ == 0) first_write_time_ = last_write_time_;
  return ListSupersededPeerWriters().size() > superseded_count;
}

void WaitingWriters::FinishWrite(BlockDevice::ClientId client) {
  --write_count_;
  finish_time_ = loop_.GetTime();
  const int index = FindWriterIndex(client);
  if (index >= 0 && !stored_.writers(index).is_superseded()) EraseWriter(index);
}

std::vector<uint64_t> WaitingWriters::ListSupersededPeerWriters() const {
  std::vector<uint64_t> writer_ids;
  for (const auto& [writer_id, writer] : peer_writers_) {
    if (first_write_time_ > writer.start_time &&
        (last_write_time_ >= writer.start_time + kMinWaitDuration ||
         (writer.is_destination && vm_write_time_ > writer.start_time)))
      writer_ids.push_back(writer_id);
  }
  return writer_ids;
}

void WaitingWriters::AddToState(pb::PeerState& state) const {
  for (const pb::StoredWriters::Writer& writer : stored_.writers()) {
    if (writer.is_superseded()) continue;
    pb::PeerWriter& entry = *state.add_waiting_writers();
    entry.set_id(writer.id());
    entry.set_is_destination(writer.is_destination());
    entry.set_age_microseconds((loop_.GetTime() - DecodeStoredTime(writer.start_nanoseconds())) / 1us);
  }
  for (const uint64_t writer_id : ListSupersededPeerWriters()) state.add_superseded_writer_ids(writer_id);
  std::optional<MonotonicTime> write_time;
  for (const auto& [client, entry] : clients_) write_time = std::max(write_time, entry.write_time);
  if (write_time) state.set_client_write_age_microseconds((loop_.GetTime() - *write_time) / 1us);
  if (stored_.write_deadline_nanoseconds() != 0)
    state.set_write_age_microseconds((loop_.GetTime() - GetWriteTimeBound()) / 1us);
}

void WaitingWriters::ApplyPeerState(const pb::PeerState& state) {
  peer_write_time_.reset();
  if (state.has_client_write_age_microseconds())
    peer_write_time_ = DecodePeerAge(state.client_write_age_microseconds(), loop_.GetTime());
  peer_write_time_bound_.reset();
  if (state.has_write_age_microseconds())
    peer_write_time_bound_ = DecodePeerAge(state.write_age_microseconds(), loop_.GetTime());
  peer_writers_.clear();
  for (int index = 0; index < std::min(state.waiting_writers_size(), kMaxProcessCount); ++index) {
    const pb::PeerWriter& writer = state.waiting_writers(index);
    peer_writers_[writer.id()] = {DecodePeerAge(writer.age_microseconds(), loop_.GetTime()),
                                  writer.is_destination()};
  }
  for (pb::StoredWriters::Writer& writer : *stored_.mutable_writers()) {
    if (writer.is_superseded() || std::ranges::count(state.superseded_writer_ids(), writer.id()) == 0)
      continue;
    writer.set_is_superseded(true);
    state_file_.StoreWriters(stored_);
    spdlog::warn(
        "volume={}: the writes of an NBD client fail until it disconnects: the other host has resumed "
        "writing while that client waited for the handover",
        state_file_.content().assignment().layout().name());
  }
}

}  // namespace sidewinder
