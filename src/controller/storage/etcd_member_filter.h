#pragma once

#include <condition_variable>
#include <set>
#include <thread>

#include "proto/etcd.pb.h"
#include "service/failover_client.h"

namespace sidewinder {

// Keeps a controller's calls from the endpoints that are not members of its cluster's etcd. That etcd is the
// one to which most endpoints belong, unless it holds another ClusterRecord.cluster_id than the controller
// has seen. etcd's own id only groups the endpoints: it can change in a restore. Thread-safe.
class EtcdMemberFilter {
 public:
  // Starts to poll each endpoint.
  EtcdMemberFilter(const RpcTransport& transport, const std::vector<std::string>& endpoints);
  ~EtcdMemberFilter();

  // A FailoverClient::ServerCheck. An address can pass to another process, so this asks the member again
  // unless it has just answered.
  absl::Status CheckMember(size_t index, const FailoverClient::AttemptRunner& run_attempt);
  // Whether a response is from the selected etcd.
  bool IsSelected(const etcdserverpb::ResponseHeader& header) const;
  // Describes each endpoint that answers, but is not used.
  std::vector<std::string> ListRefusedMembers() const;

 private:
  struct Member {
    std::string endpoint;
    uint64_t etcd_id = 0;  // 0 if the last query has failed.
    ClusterId cluster_id = 0;
    std::set<std::string> peer_endpoints;  // The client addresses that its etcd advertises.
    size_t peer_count = 0;                 // The members of its etcd.
    bool has_poll_failed = false;
    MonotonicTime answer_time;
  };

  absl::Status QueryMember(size_t index, const FailoverClient::AttemptRunner& run_attempt);
  void PollMember(const std::stop_token& stop_token, size_t index);
  // These require mutex_.
  bool MayBePeer(const Member& candidate, const Member& silent_member) const;
  void SelectEtcd();
  std::string GetRefusalReason(const Member& member) const;  // Empty if the member may be used.

  std::vector<std::unique_ptr<FailoverClient>> clients_;  // One per member.
  mutable std::mutex mutex_;
  std::condition_variable selection_changed_;
  std::vector<Member> members_;
  uint64_t selected_etcd_id_ = 0;  // Kept until another etcd has a majority.
  std::vector<std::jthread> threads_;
};

}  // namespace sidewinder
