#include "controller/controller.h"

#include "base/status_macros.h"

namespace sidewinder {

Controller::Controller(const std::string& name, const ControlPolicy& policy, EtcdClient& etcd_client,
                       NodeTransport& transport, std::unique_ptr<GrantKeys> grant_keys)
    : restore_detector_(etcd_client, policy.startup_delay),
      cache_(name, etcd_client, std::bind_front(&Controller::PrepareLoad, this)),
      store_(etcd_client, cache_),
      nodes_(transport, cache_),
      reserver_(cache_, policy.overcommit_ratio),
      access_(std::move(grant_keys), cache_),
      context_{policy,    cache_,  store_,         restore_detector_, nodes_,
               reserver_, access_, foreign_nodes_, session_},
      session_(name, etcd_client, cache_, store_),
      leader_loop_(std::bind_front(&ControllerSession::IsLeader, &session_), context_) {}

absl::Status Controller::PrepareLoad(bool is_history_lost) {
  SW_RETURN_IF_ERROR(restore_detector_.StartTerm());
  return is_history_lost ? restore_detector_.RecordRestore("it lacks revisions that a controller has seen")
                         : absl::OkStatus();
}

}  // namespace sidewinder
