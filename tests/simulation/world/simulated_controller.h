#pragma once

#include "tests/simulation/world/controller_process.h"

namespace sidewinder {

// One machine with the controllers and a model of etcd. Each call goes to a random controller.
class SimulatedController final : public SimulatedNode {
 public:
  static constexpr Duration kHeartbeatInterval = 1s;
  // After an outage, a host needs up to one call timeout and one retry delay to reach etcd.
  static constexpr Duration kRecoveryDuration = 4s;

  using SimulatedNode::SimulatedNode;
  ~SimulatedController() override { Crash(); }

  const EtcdContent& etcd() const { return etcd_.content(); }
  // What etcd held at each revision until it had every guest's volume. These lack volumes, nodes, or
  // everything.
  const std::vector<EtcdContent>& early_snapshots() const { return early_snapshots_; }
  // While a restored etcd lacks the volume or its layout, returns its last record, as unverified.
  const pb::VolumeRecord& GetVolumeRecord(VolumeId volume_id) const;

  bool HasNoticedRestore() const { return etcd().cluster.restore_id() != snapshot_restore_id_; }
  // Lets the checks treat the records as current although the controllers have noticed no restore.
  void AssumeNothingLost() {
    snapshot_restore_id_.reset();
    ObserveVolumes();
  }
  // False from a restore of etcd until the controller has noticed it and verified `volume`.
  bool IsVerified(const pb::VolumeRecord& volume) const {
    return HasNoticedRestore() && IsVolumeVerified(volume, etcd().cluster.restore_id());
  }
  bool AreVolumesVerified() const;

  // A call of proto/node.proto.
  template <typename Result, typename Request>
  void ReceiveCall(SimulatedNode& caller, Result (NodeRequestHandler::*method)(const Request&),
                   Request request, std::type_identity_t<Reply<Result>> callback) {
    auto handler = [this, method, request = std::move(request)](Reply<Result> reply) mutable {
      ControllerProcess& process = DrawProcess();
      process.environment().StartDetachedThread(
          [&process, method, request = std::move(request), reply = std::move(reply)]() mutable {
            Result result = std::invoke(method, process.request_handler(), request);
            if (!process.environment().is_stopped()) reply(std::move(result));
          });
    };
    caller.CallNode<Result>(*this, std::move(handler), std::move(callback));
  }

  // Starts `operation`, which may block. Does nothing while the controller is down. A crashed controller
  // sends no reply, so `handle_success` does not run for an operation that returns while its fiber unwinds.
  void StartOperation(std::string description,
                      std::function<absl::Status(const ControllerContext&)> operation,
                      std::function<void()> handle_success = nullptr);

  // Starts a call of proto/admin.proto. The result expires when the call has ended.
  template <typename Result, typename Request>
  std::weak_ptr<const void> StartAdminCall(Result (*function)(const ControllerContext&, const Request&),
                                           const Request& request,
                                           const std::function<void()>& handle_success = nullptr) {
    const auto shared_request = std::make_shared<const Request>(request);
    StartOperation(
        Request::descriptor()->name() + " " + request.ShortDebugString(),
        [=](const ControllerContext& context) { return GetResultStatus(function(context, *shared_request)); },
        handle_success);
    return shared_request;
  }
  void MoveReplica(VolumeId volume_id, ReplicaId replica_id);
  void ResizeVolume(VolumeId volume_id, uint64_t size_bytes);

  // These write etcd directly, so that a scripted scenario can set up an exact state.
  // `update` also gets the Unix time in milliseconds. The hosts then get their assignments. Does nothing
  // while the controller is down or the volume is not verified.
  void UpdateVolume(VolumeId volume_id, absl::FunctionRef<void(pb::VolumeRecord&, uint64_t)> update);
  void StoreVolume(const pb::VolumeRecord& volume);
  void SetServerDraining(const std::string& server, bool is_draining);

  // Both affect only the first controller.
  void SetClockOffset(Duration offset);
  void SetControllerPaused(bool is_paused);

  // Restarts from `snapshot` with a new Raft log, as `etcdutl snapshot restore` does.
  void RestoreEtcd(EtcdContent snapshot);
  // Restarts from an old copy of etcd's data directory. Only the nodes can expose that.
  void RollBackEtcd(EtcdContent copy);

 private:
  void CreateProcess() override;
  void DestroyProcess() override;

  static absl::Status GetResultStatus(absl::Status status) { return status; }
  template <typename Value>
  static absl::Status GetResultStatus(const absl::StatusOr<Value>& result) {
    return result.status();
  }

  ControllerProcess& DrawProcess();
  void UpdateServer(const std::string& server, absl::FunctionRef<void(pb::ServerRecord&)> update);
  void HandleEtcdChanges(const etcd::WatchResponse& changes);
  // Passes what has changed in etcd to the ground truth and the trace.
  void ObserveVolumes();

  SimulatedEtcd etcd_{std::bind_front(&SimulatedController::HandleEtcdChanges, this)};
  Duration clock_offset_{};
  std::optional<uint64_t> snapshot_restore_id_;  // That of the last restored snapshot.
  std::map<VolumeId, pb::VolumeRecord> observed_volumes_;
  std::map<VolumeId, pb::VolumeRecord> lost_volumes_;  // As they were before a restore.
  std::vector<EtcdContent> early_snapshots_{EtcdContent()};
  bool has_created_volumes_ = false;

  std::deque<ControllerProcess> processes_;
};

}  // namespace sidewinder
