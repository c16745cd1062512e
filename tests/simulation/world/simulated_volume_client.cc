#include "tests/simulation/world/simulated_volume_client.h"

#include "policy/grants.h"
#include "policy/ownership.h"
#include "tests/simulation/world/world.h"

namespace sidewinder {

template <typename Result, typename Transition>
void SimulatedVolumeClient::CallController(absl::AnyInvocable<void(Result)> callback, Transition transition) {
  SimulatedController& controller = world_.controller();
  auto handler = [&controller, &host = host_,
                  volume_id = state_file_.content().assignment().layout().volume_id(),
                  transition = std::move(transition)](auto reply) {
    Result result = absl::UnavailableError("the volume is not verified");
    controller.UpdateVolume(volume_id, [&](pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
      result = transition(volume, host.name(), unix_milliseconds);
    });
    reply(std::move(result));
  };
  host_.CallNode<Result>(controller, std::move(handler), std::move(callback));
}

void SimulatedVolumeClient::AcquireVolume(uint64_t session_id, ResultCallback<pb::Grant> callback) {
  pb::AcquireVolumeRequest request;
  request.mutable_caller()->set_host(host_.name());
  request.set_session_id(session_id);
  request.set_unix_microseconds(world_.scheduler().GetElapsedTime() / 1us);
  ResultCallback<pb::Grant> store_grant =
      scope_.Bind([this, callback = std::move(callback)](absl::StatusOr<pb::Grant> grant) mutable {
        if (grant.ok()) state_file_.AdoptGrant(grant->signed_grant());
        callback(std::move(grant));
      });
  CallController(
      std::move(store_grant),
      [request, &world = world_](pb::VolumeRecord& volume, const std::string&, uint64_t unix_milliseconds) {
        absl::StatusOr<pb::Grant> grant = GrantVolume(volume, request, unix_milliseconds);
        if (!grant.ok()) return grant;
        for (const auto& [name, server] : world.controller().etcd().servers) AddDiskMarks(*grant, server);
        if (world.config().uses_grants) grant->set_signed_grant(MakeAccessGrant(volume).SerializeAsString());
        return grant;
      });
}

void SimulatedVolumeClient::FetchRecord(uint64_t generation, ResultCallback<pb::MembershipRecord> callback) {
  CallController(std::move(callback),
                 [generation](pb::VolumeRecord& volume, const std::string& host, uint64_t) {
                   return FetchMembership(volume, host, generation);
                 });
}

void SimulatedVolumeClient::ReportRecord(const pb::MembershipRecord& record, StatusCallback callback) {
  CallController(std::move(callback), [record](pb::VolumeRecord& volume, const std::string& host, uint64_t) {
    return StoreMembership(volume, host, record);
  });
}

void SimulatedVolumeClient::ReportDetach(const pb::MembershipRecord& record, StatusCallback callback) {
  CallController(std::move(callback), [record](pb::VolumeRecord& volume, const std::string& host, uint64_t) {
    return StoreDetachReport(volume, host, record);
  });
}

void SimulatedVolumeClient::RequestHandover(StatusCallback callback) {
  CallController(std::move(callback), &BeginHandover);
}

void SimulatedVolumeClient::ReadFromOwner(ByteRange range, ResultCallback<BufferList> callback) {
  const pb::Assignment& assignment = state_file_.content().assignment();
  SimulatedHost& peer = assignment.peer_host().empty() ? host_ : world_.FindHost(assignment.peer_host());
  auto handler = [&peer, range, volume_id = assignment.layout().volume_id()](auto reply) {
    SimulatedAttachment* attachment = peer.FindAttachment(volume_id);
    if (attachment == nullptr) return reply(absl::NotFoundError("the volume is not attached"));
    attachment->product().ServeForwardedRead(range, std::move(reply));
  };
  host_.CallNode<absl::StatusOr<BufferList>>(peer, std::move(handler), std::move(callback));
}

}  // namespace sidewinder
