#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "proto/event.pb.h"
#include "server/disk_pool.h"
#include "service/event_limiter.h"
#include "service/grant_signature.h"
#include "service/rpc.h"

namespace sidewinder {

// Verifies the grants of a server's connections, and collects their refusals as events. Thread-safe.
class AccessControl {
 public:
  // Leaves file descriptors for other hosts. A host needs a few connections for each replica.
  static constexpr size_t kMaxHostConnectionCount = 16384;

  explicit AccessControl(const NodeConfig& config);

  // Returns null in plaintext, and ResourceExhausted if `host` has kMaxHostConnectionCount peers. Reads the
  // CA file, so it must stay off the disk threads. The result must not outlive this object.
  absl::StatusOr<std::unique_ptr<HostPeer>> CreatePeer(const std::string& host);

  // Returns the oldest events, which stay queued until RemoveEvents.
  std::vector<pb::Event> PeekEvents() const;
  void RemoveEvents(size_t count);

 private:
  class Peer;

  void RecordRefusal(const std::string& host, const std::string& reason);

  const std::string server_;
  std::optional<GrantVerifier> verifier_;
  EventLimiter event_limiter_;
  mutable std::mutex mutex_;
  std::vector<pb::Event> events_;
  std::map<std::string, size_t> connection_counts_;  // By host name.
};

// The GrantService of proto/access.proto. `disks` must outlive it.
std::shared_ptr<grpc::Service> CreateGrantService(DiskPool& disks);

}  // namespace sidewinder
