#pragma once

#include "tests/simulation/world/simulated_state_file.h"

namespace sidewinder {

class SimulatedHost;
class World;

// An attachment's calls to the controller and to its migration peer.
class SimulatedVolumeClient final : public ControlPlane, public MigrationClient {
 public:
  SimulatedVolumeClient(World& world, SimulatedHost& host, SimulatedStateFile& state_file)
      : world_(world), host_(host), state_file_(state_file) {}

  void AcquireVolume(uint64_t session_id, uint64_t expected_generation,
                     ResultCallback<pb::Grant> callback) override;
  std::string GetSignedGrant() const override { return state_file_.content().signed_grant(); }
  void FetchRecord(uint64_t generation, ResultCallback<pb::MembershipRecord> callback) override;
  void ReportRecord(const pb::MembershipRecord& record, StatusCallback callback) override;
  void ReportDetach(const pb::MembershipRecord& record, StatusCallback callback) override;
  void FetchBackfillOrder(const pb::SnapshotDescription& snapshot,
                          ResultCallback<pb::BackfillOrder> callback) override;
  void ExchangePeerState(pb::PeerState state, ResultCallback<pb::PeerState> callback) override;
  void ReadFromOwner(std::span<const ByteRange> ranges, ResultCallback<BufferList> callback) override;
  void RequestHandover(StatusCallback callback) override;

 private:
  template <typename Method, typename Request, typename Callback>
  void CallController(Method method, Request request, Callback callback);
  // Runs serve(attachment, reply) on the peer.
  template <typename Result, typename Serve>
  void CallPeer(Serve serve, ResultCallback<Result> callback);

  World& world_;
  SimulatedHost& host_;
  SimulatedStateFile& state_file_;
  CallbackScope scope_;
};

}  // namespace sidewinder
