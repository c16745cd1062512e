#include "attachment/waiting_writers.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "attachment/peer_writes.h"

namespace sidewinder {
namespace {

constexpr int kMaxWriterCount = 16;

}  // namespace

int WaitingWriters::FindWriterIndex(BlockDevice::ClientId client) const {
  const auto entry = process_ids_.find(client);
  for (int index = 0; entry != process_ids_.end() && index < stored_.writers_size(); ++index) {
    if (stored_.writers(index).process_id() == entry->second) return index;
  }
  return -1;
}

void WaitingWriters::EraseWriter(int index) {
  stored_.mutable_writers()->DeleteSubrange(index, 1);
  state_file_.StoreWriters(stored_);
}

void WaitingWriters::RemoveClient(BlockDevice::ClientId client) {
  const int index = FindWriterIndex(client);
  process_ids_.erase(client);
  if (index >= 0 && std::ranges::none_of(process_ids_, [&](const auto& entry) {
        return entry.second == stored_.writers(index).process_id();
      }))
    EraseWriter(index);
}

void WaitingWriters::ForgetWaits() {
  for (int index = stored_.writers_size() - 1; index >= 0; --index) {
    if (!stored_.writers(index).is_superseded()) EraseWriter(index);
  }
}

bool WaitingWriters::IsSuperseded(BlockDevice::ClientId client) const {
  const int index = stored_.writers().empty() ? -1 : FindWriterIndex(client);
  return index >= 0 && stored_.writers(index).is_superseded();
}

bool WaitingWriters::StartWrite(BlockDevice::ClientId client, bool is_held) {
  if (is_held && process_ids_.contains(client) && FindWriterIndex(client) < 0) {
    if (stored_.writers_size() >= kMaxWriterCount) EraseWriter(0);
    pb::StoredWriters::Writer& writer = *stored_.add_writers();
    writer.set_id(loop_.GenerateRandom());
    writer.set_process_id(process_ids_.at(client));
    writer.set_start_nanoseconds(loop_.GetTime().time_since_epoch() / 1ns);
    state_file_.StoreWriters(stored_);
  }
  const size_t superseded_count = ListSupersededPeerWriters().size();
  last_write_time_ = loop_.GetTime();
  if (write_count_++ == 0) first_write_time_ = last_write_time_;
  return ListSupersededPeerWriters().size() > superseded_count;
}

void WaitingWriters::FinishWrite(BlockDevice::ClientId client) {
  --write_count_;
  const int index = FindWriterIndex(client);
  if (index >= 0 && !stored_.writers(index).is_superseded()) EraseWriter(index);
}

std::vector<uint64_t> WaitingWriters::ListSupersededPeerWriters() const {
  std::vector<uint64_t> writer_ids;
  for (const auto& [writer_id, start_time] : peer_start_times_) {
    if (first_write_time_ > start_time && last_write_time_ >= start_time + kMinWaitDuration)
      writer_ids.push_back(writer_id);
  }
  return writer_ids;
}

void WaitingWriters::AddToState(pb::PeerState& state) const {
  for (const pb::StoredWriters::Writer& writer : stored_.writers()) {
    if (writer.is_superseded()) continue;
    pb::PeerWriter& entry = *state.add_waiting_writers();
    entry.set_id(writer.id());
    entry.set_age_microseconds((loop_.GetTime() - MonotonicTime(Duration(writer.start_nanoseconds()))) / 1us);
  }
  for (const uint64_t writer_id : ListSupersededPeerWriters()) state.add_superseded_writer_ids(writer_id);
}

void WaitingWriters::ApplyPeerState(const pb::PeerState& state) {
  peer_start_times_.clear();
  for (int index = 0; index < std::min(state.waiting_writers_size(), kMaxWriterCount); ++index) {
    const pb::PeerWriter& writer = state.waiting_writers(index);
    peer_start_times_[writer.id()] = DecodePeerAge(writer.age_microseconds(), loop_.GetTime());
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
