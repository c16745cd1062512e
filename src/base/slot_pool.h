#pragma once

#include <cstddef>
#include <utility>
#include <vector>

namespace sidewinder {

// Holds the state of outstanding requests, so that a callback captures only an index and needs no allocation.
// Add invalidates references to the values.
template <typename Value>
class SlotPool {
 public:
  size_t size() const { return size_; }
  Value& operator[](size_t index) { return slots_[index].value; }

  // Returns the index of `value`.
  size_t Add(Value value) {
    if (size_++ == slots_.size()) [[unlikely]]
      slots_.push_back({.next_free_index = size_});
    slots_[free_index_].value = std::move(value);
    return std::exchange(free_index_, slots_[free_index_].next_free_index);
  }

  Value Extract(size_t index) {
    --size_;
    slots_[index].next_free_index = std::exchange(free_index_, index);
    return std::exchange(slots_[index].value, {});
  }

  // Also passes Value{} for each free slot.
  template <typename Function>
  void VisitSlots(Function function) const {
    for (const Slot& slot : slots_) function(slot.value);
  }

 private:
  struct Slot {
    Value value;
    size_t next_free_index;
  };

  std::vector<Slot> slots_;
  size_t size_ = 0;
  size_t free_index_ = 0;  // The list of free slots ends with slots_.size().
};

}  // namespace sidewinder
