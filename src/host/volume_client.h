#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "attachment/migration_router.h"
#include "host/call_pool.h"
#include "host/mapped_state_file.h"
#include "mirror/membership/witnesses.h"
#include "proto/host.pb.h"

namespace sidewinder {

class FailoverClient;
class RpcTransport;

// Threads for the calls to each migration peer, so that a stalled peer delays no other call. Thread-safe.
class PeerCallPools {
 public:
  struct Pools {
    CallPool reads;
    CallPool exchanges;
  };

  Pools& GetPools(const std::string& peer_host) {
    const std::lock_guard lock(mutex_);
    return pools_[peer_host];
  }

 private:
  std::mutex mutex_;
  std::map<std::string, Pools> pools_;
};

// The gRPC resources that all volumes of a host share.
struct RpcResources {
  std::string host_name;
  const RpcTransport& transport;
  FailoverClient& controllers;
  CallPool controller_calls;
  CallPool handover_calls;  // Separate, since each waits for a call of the other host to a controller.
  PeerCallPools peer_calls;
};

// One volume's calls to the controllers and to its migration peer. Belongs to one event loop and never
// blocks.
class VolumeClient final : public ControlPlane, public MigrationClient {
 public:
  // `state_file` provides the assignment and stores the grant. It must outlive the client. `is_unwritten`
  // provides that field of a detach report.
  VolumeClient(UringEventLoop& loop, RpcResources& resources, MappedStateFile& state_file,
               std::function<bool()> is_unwritten)
      : loop_(loop),
        resources_(resources),
        state_file_(state_file),
        assignment_(state_file.content().assignment()),
        is_unwritten_(std::move(is_unwritten)) {}
  ~VolumeClient() override { DisconnectPeer(); }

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

  // Ignores a grant that is older than the stored one.
  void AdoptSignedGrant(const std::string& signed_grant);

 private:
  template <typename Method, typename Request, typename Callback>
  void CallController(Method method, Request request, Callback callback);
  // Also ends the calls to a peer whose name or address has changed.
  std::shared_ptr<FailoverClient> ConnectPeer();
  void DisconnectPeer();

  UringEventLoop& loop_;
  RpcResources& resources_;
  MappedStateFile& state_file_;
  const pb::Assignment& assignment_;
  const std::function<bool()> is_unwritten_;
  std::shared_ptr<FailoverClient> peer_;
  std::string peer_address_;
  std::string peer_host_;
  CallbackScope scope_;
};

}  // namespace sidewinder
