#pragma once

#include <map>
#include <optional>
#include <vector>

#include "frontend/vhost_user/message.h"
#include "frontend/vhost_user/proxy_protocol.h"

namespace sidewinder::vhost_user {

// The latest value of each setting of one front end, with its descriptors. The messages are untrusted, and
// their storage is bounded by the device's limits. It keeps no memory mapped.
class FrontendSettings {
 public:
  // A message whose descriptors belong to the settings.
  struct ReplayedMessage {
    MessageType type;
    std::string payload;
    std::vector<int> descriptors;
  };

  // Applies a message of the front end, and takes its descriptors. For kGetQueueBase, `message` is the reply.
  absl::Status ApplyMessage(Message message);

  // Returns the messages that bring a new session to these settings. It runs no request before the last ones.
  std::vector<ReplayedMessage> ListReplayedMessages() const;
  ProxyState GetState(uint64_t connection_id) const;

  bool HasEverStarted() const { return has_ever_started_; }
  bool HasStartedQueue() const;
  bool IsLogging() const { return (features_.value_or(0) & kLogAllFeature) != 0; }
  // False between the removal and the addition with which QEMU resizes the region of a started queue.
  bool AreRingsInMemory() const;

  // Returns the index at which the queue stops if no back end serves it: that of its used ring.
  absl::StatusOr<uint16_t> LoadStopIndex(uint32_t queue_index) const;
  // Marks the rings of the started queues in the dirty log. A daemon can die between a store and its mark.
  void MarkRingsDirty() const;
  // Does what a daemon would do for the front end's next `message`; see UsedRing::kOpenLogMark.
  void ClearOpenLogMarks(const Message& message) const;

 private:
  struct Queue {
    uint32_t size = 0;
    uint32_t base_index = 0;
    uint32_t is_enabled = 0;
    QueueAddresses addresses{};
    FileDescriptor call_event;
    FileDescriptor kick_event;                        // Open while the queue is started.
    std::optional<uint16_t> initial_available_index;  // At its latest start.
  };
  struct Region {
    off_t GetFileOffset(uint64_t frontend_address) const {
      return static_cast<off_t>(addresses.file_offset + (frontend_address - addresses.frontend_address));
    }

    MemoryRegion addresses;
    FileDescriptor file;
  };
  template <typename Value>
  struct FileSetting {
    Value value;
    FileDescriptor file;
  };

  absl::Status ApplyQueueMessage(Message& message);
  absl::Status ApplyMemoryMessage(Message& message);
  absl::Status AddRegion(const MemoryRegion& addresses, Message& message);
  absl::Status SetLog(Message& message);
  void StopQueue(Queue& queue, uint32_t base_index);
  void AppendQueueMessages(std::vector<ReplayedMessage>& messages) const;
  // In these methods, an address is a virtual address of the front end.
  const Region* FindRegion(uint64_t address) const;
  bool IsRunStateKnown() const;
  void ClearOpenLogMark(const Queue& queue) const;
  std::optional<uint16_t> LoadRingIndex(uint64_t ring_address) const;
  void MarkRangeDirty(uint64_t address, uint64_t length) const;

  std::optional<uint64_t> features_;
  FileDescriptor backend_socket_;
  std::optional<FileSetting<InflightRegion>> inflight_region_;
  std::optional<FileSetting<FileRegion>> log_;
  std::vector<Region> regions_;
  std::map<uint32_t, Queue> queues_;
  bool is_first_connection_ = false;
  bool has_ever_started_ = false;
  bool has_ever_stopped_ = false;
  bool is_log_inherited_ = false;  // The current log has come with a reconnect.
};

}  // namespace sidewinder::vhost_user
