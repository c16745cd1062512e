#pragma once

#include "controller/access_authority.h"
#include "controller/environment.h"
#include "controller/events.h"
#include "controller/foreign_node_log.h"
#include "controller/node_client.h"
#include "controller/replica_reserver.h"
#include "controller/storage/record_store.h"
#include "controller/storage/restore_detector.h"
#include "policy/control_policy.h"

namespace sidewinder {

class ControllerSession;

// What an operation of the controller works with. Every member is thread-safe.
struct ControllerContext {
  const ControlPolicy& policy;
  const FleetCache& cache;
  RecordStore& store;
  RestoreDetector& restore_detector;
  NodeClient& nodes;
  ReplicaReserver& reserver;
  const AccessAuthority& access;
  ForeignNodeLog& foreign_nodes;
  ControllerSession& session;
  std::string actor = kAutomaticActor;  // On whose behalf the operation runs.
};

}  // namespace sidewinder
