#pragma once

#include <list>
#include <memory>
#include <optional>

#include "replica/access_guard.h"
#include "replica/host_connection.h"
#include "replica/mounted_disk.h"
#include "replica/stream.h"

namespace sidewinder {

// A stream or control connection of a mounted disk. Parses requests and hands them to their component.
class DiskConnection final : public HostConnection {
 public:
  DiskConnection(std::unique_ptr<Connection> connection, std::unique_ptr<HostPeer> peer, MountedDisk& disk);

  bool HasStream() const override { return stream_ != nullptr; }

 private:
  struct LatencyWatch {
    FrameHeader request;
    uint64_t known_microseconds;
    ReplicaId replica_id = 0;
  };

  // Answers with the result of a store operation. Success carries the disk's write mark.
  void SendResult(const FrameHeader& request, absl::StatusOr<Buffer> payload);
  void SendStatus(const FrameHeader& request, const absl::Status& status);

  void HandleRequest(Frame request) override;
  Duration GetLag() const override { return disk_.group.GetLag(disk_.loop.GetTime()); }
  void HandleStreamRequest(Frame request);
  // Returns about how many ranges and extents it has visited.
  size_t AnswerAllocationQuery(const FrameHeader& request);
  void AnswerDueAllocationQueries();
  void HandleOpen(const Frame& request);
  void HandleStoreRecord(const Frame& request);
  void HandleClearIntent(const Frame& request);
  // Replaces the payload of a kSeal with the description to store.
  absl::Status AdmitSeal(Frame& request);
  void HandleSetSnapshot(const Frame& request);
  void HandleGetChanges(const Frame& request);
  void HandleGetProgress(const Frame& request);
  void ConfirmStream(const FrameHeader& request, const pb::StreamId& stream);
  void HandleWatchReadLatency(const Frame& request);
  void AnswerWatchIfChanged();

  // On failure, these answer the request.
  bool ParseRequest(const Frame& request, google::protobuf::MessageLite& message,
                    size_t max_size = kMaxDataLength);
  bool AdmitRequest(const FrameHeader& request, AccessGuard::Access access);
  LocalReplica* FindReplica(const FrameHeader& request, ReplicaId replica_id);
  bool AdmitMetadataUpdate(const FrameHeader& request, const LocalReplica& replica);

  StatusCallback MakeReplyCallback(const FrameHeader& request);

  MountedDisk& disk_;
  AccessGuard guard_;
  std::vector<SnapshotId> sealing_ids_;  // Of the unanswered seals, which complete in order.
  std::unique_ptr<Stream> stream_;
  std::optional<LatencyWatch> latency_watch_;
  std::optional<ReadLatencyMonitor::Subscription> latency_subscription_;  // From the first watch on.
  std::list<FrameHeader> allocation_queries_;                             // Of guests.
  Duration allocation_pause_{};
  Timer allocation_timer_{disk_.loop};
  CallbackScope scope_;
};

}  // namespace sidewinder
