#include "frontend/vhost_user/inflight_log.h"

#include <atomic>
#include <map>

namespace sidewinder::vhost_user {
namespace {

constexpr uint16_t kLayoutVersion = 1;
constexpr uint64_t kQueueAlignment = 64;

}  // namespace

uint64_t InflightLog::GetSizePerQueue(uint16_t queue_size) {
  return AlignUp(sizeof(Header) + queue_size * sizeof(Entry), kQueueAlignment);
}

uint64_t InflightLog::GetMaxQueueSize(uint64_t byte_count) {
  if (byte_count < kQueueAlignment) return 0;
  return (AlignDown(byte_count, kQueueAlignment) - sizeof(Header)) / sizeof(Entry);
}

InflightLog::InflightLog(SharedMapping mapping, uint16_t queue_size, size_t queue_index)
    : mapping_(std::move(mapping)),
      header_(reinterpret_cast<Header*>(&mapping_.bytes[queue_index * GetSizePerQueue(queue_size)])),
      entries_(reinterpret_cast<volatile Entry*>(header_ + 1)),
      entry_count_(queue_size) {}

std::vector<uint16_t> InflightLog::Recover(uint16_t used_index,
                                           std::span<const uint16_t> initial_head_indexes) {
  if (!IsInitialized()) {
    header_->used_index = used_index;
    for (const uint16_t head_index : initial_head_indexes) RecordStart(head_index);
  }
  const uint16_t last_head_index = header_->last_batch_head;
  if (header_->used_index != used_index && last_head_index < entry_count_)
    CommitCompletion(last_head_index, used_index);
  header_->entry_count = entry_count_;
  header_->version = kLayoutVersion;

  std::multimap<uint64_t, uint16_t> requests;
  for (size_t index = 0; index < entry_count_; ++index) {
    if (entries_[index].is_in_flight != 0) requests.emplace(uint64_t{entries_[index].sequence}, index);
  }
  std::vector<uint16_t> head_indexes;
  for (const auto& [sequence, head_index] : requests) {
    head_indexes.push_back(head_index);
    next_sequence_ = sequence + 1;
  }
  return head_indexes;
}

void InflightLog::RecordStart(uint16_t head_index) {
  entries_[head_index].sequence = next_sequence_++;
  entries_[head_index].is_in_flight = 1;
}

void InflightLog::PrepareCompletion(uint16_t head_index) { header_->last_batch_head = head_index; }

void InflightLog::CommitCompletion(uint16_t head_index, uint16_t used_index) {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  entries_[head_index].is_in_flight = 0;
  header_->used_index = used_index;
}

}  // namespace sidewinder::vhost_user
