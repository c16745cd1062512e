#pragma once

#include <google/protobuf/message.h>

#include "absl/status/status.h"
#include "base/time.h"
#include "base/types.h"
#include "service/identity.h"

namespace sidewinder {

// The methods of proto/access.proto, proto/host.proto and proto/server.proto that a controller calls.
enum class NodeMethod {
  kGetInstance,
  kApplyGrants,
  kGetHostStatus,
  kApplyAssignment,
  kRemoveAssignment,
  kScrubAttachment,
  kCreateSnapshot,
  kCreateSnapshotGroup,
  kRevertAttachment,
  kStoreExportChanges,
  kGetServerReport,
  kListReplicas,
  kCreateReplica,
  kSetReplicaLabel,
  kCopyReplica,
  kDeleteReplica,
  kDeleteSnapshot,
  kCompareSnapshots,
  kSetBackgroundLimit,
  kSetDiskFault,
};

// `request` and `reply` must have the types of `method`.
struct NodeCall {
  const Identity& node;
  const std::string& address;
  NodeMethod method;
  const google::protobuf::Message& request;
  google::protobuf::Message& reply;
  Duration timeout;
  ClusterId cluster_id;  // As the cache has it.
};

// Carries blocking calls to hosts and servers. Thread-safe.
class NodeTransport {
 public:
  virtual ~NodeTransport() = default;

  virtual absl::Status SendCall(const NodeCall& call) = 0;
  // False in plaintext, where nodes use no grants.
  virtual bool IsSecure() const = 0;
  // True if a call to `node` needs no handshake.
  virtual bool IsConnected(const Identity& node) = 0;
};

}  // namespace sidewinder
