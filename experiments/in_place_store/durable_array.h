#pragma once

#include <map>
#include <vector>

#include "bench/store/benchmark_layout.h"

namespace sidewinder {

// An array of words that is updated in place. A page has one write in flight, since the disk could reorder
// two.
class DurableArray {
 public:
  // Zeroes or loads the array, as `context` says.
  DurableArray(const LayoutContext& context, uint64_t offset, size_t word_count);

  uint64_t GetEndOffset() const { return offset_ + words_.size() * sizeof(uint32_t); }
  const std::vector<uint32_t>& words() const { return words_; }

  void SetWord(size_t index, uint32_t value) {
    words_[index] = value;
    durable_words_[index] &= value;
  }
  bool AreBitsDurable(size_t index, uint32_t mask) const { return (durable_words_[index] & mask) == mask; }
  // Runs `on_durable` once the word's current value is on the disk.
  void PersistWord(size_t index, Task on_durable);

 private:
  void WritePage(size_t page);

  EventLoop& loop_;
  Disk& disk_;
  const uint64_t offset_;
  std::vector<uint32_t> words_;
  std::vector<uint32_t> durable_words_;
  std::map<size_t, std::vector<Task>> waiters_by_busy_page_;
};

}  // namespace sidewinder
