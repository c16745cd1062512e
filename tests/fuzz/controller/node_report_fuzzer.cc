// Applies arbitrary reports of a volume's owner and of a server to their records, also in a recovery from a
// restore of etcd. Every record must stay decodable and bounded, and no report may resize the volume.
#include <fuzzer/FuzzedDataProvider.h>

#include "controller/storage/stored_format.h"
#include "policy/cluster_health.h"
#include "policy/node_claims.h"
#include "policy/repair_planner.h"
#include "policy/restore.h"
#include "policy/server_record.h"
#include "tests/unit/policy/test_fleet.h"

namespace sidewinder {
namespace {

constexpr size_t kMaxRecordSize = 256 * kKiB;

// Returns the next message as the controller's service passes it on, or an empty one if that refuses it.
// A message can be nested in unknown groups up to the parser's limit, which random bytes would not reach.
template <typename Request>
Request ConsumeRequest(FuzzedDataProvider& input, const Request& valid_request, auto select_part) {
  Request request = valid_request;
  const size_t depth = input.PickValueInArray({0, 0, 0, 96, 97, 98, 99, 100});
  const std::string groups = std::string(depth, '\x7b') + std::string(depth, '\x7c');
  select_part(request)->MergeFromString(input.ConsumeRandomLengthString() + groups);
  if (!request.ParseFromString(request.SerializeAsString())) return {};
  return SanitizeClaim(request).value_or(Request());
}

void ApplyRecordReport(FuzzedDataProvider& input, pb::VolumeRecord& volume) {
  pb::ReportRecordRequest request;
  *request.mutable_record() =
      MakeMembership(volume.generation(), volume.membership().proposal_number() + 1, {1});
  request = ConsumeRequest(input, request, std::mem_fn(&pb::ReportRecordRequest::mutable_record));
  (input.ConsumeBool() ? StoreDetachReport : StoreMembership)(volume, "host0", request.record())
      .IgnoreError();
}

pb::HostStatus ConsumeHostStatus(FuzzedDataProvider& input, const pb::VolumeRecord& volume) {
  pb::HostHeartbeat heartbeat;
  pb::AttachmentStatus& status = *heartbeat.mutable_status()->add_attachments() = MakeServingStatus(volume);
  *status.mutable_assignment() = MakeAssignment(volume, "host0").value_or(pb::Assignment());
  return ConsumeRequest(
             input, heartbeat,
             [](pb::HostHeartbeat& request) { return request.mutable_status()->mutable_attachments(0); })
      .status();
}

void ApplyServerReport(FuzzedDataProvider& input, FleetSnapshot& fleet) {
  pb::ServerRecord& server = EditServer(fleet, 0);
  pb::ServerHeartbeat heartbeat;
  *heartbeat.mutable_registration() = server.registration();
  *heartbeat.mutable_report() = server.report();
  ApplyServerHeartbeat(server, ConsumeRequest(input, heartbeat, [](auto& request) { return &request; }));
}

void RecoverVolume(const pb::HostStatus& status, const Topology& topology, pb::VolumeRecord& volume) {
  const FleetSnapshot initial_fleet = MakeTestFleet(2);
  FleetInventory inventory(/*uses_grants=*/true);
  for (const int index : {0, 1}) {
    const pb::ReplicaLocation location = MakeTestLocation(index + 1, index);
    pb::ListReplicasReply listing;
    pb::StoredReplica& stored = *listing.add_replicas();
    stored.set_disk_id(location.disk_id());
    stored.set_replica_id(location.replica_id());
    stored.set_volume_id(volume.layout().volume_id());
    stored.set_label(MakeReplicaLabel(MakeTestVolume().layout(), {}).SerializeAsString());
    *stored.mutable_record() = volume.membership();
    const pb::ServerRecord& server = *initial_fleet.topology.FindServer(location.server());
    inventory.AddServer(server.registration(), server.report(), listing);
  }
  inventory.AddHost("host0", status);
  inventory.VerifyVolume(volume, topology, kTestTime).IgnoreError();
}

void CheckStorable(const pb::StoredValue& value) {
  const std::string bytes = EncodeValue(value);
  SW_CHECK(bytes.size() <= kMaxRecordSize && DecodeValue("key", bytes).ok());
}

void RunInput(FuzzedDataProvider& input) {
  pb::VolumeRecord volume = MakeTestVolume();
  AttachTestHost(volume, "host0");
  FleetSnapshot fleet = MakeTestFleet(3, 1, {volume});
  fleet.topology.cluster.set_restore_id(1);
  volume.set_restore_id(1);
  while (input.remaining_bytes() > 0) {
    switch (input.ConsumeIntegralInRange(0, 3)) {
      case 0:
        ApplyRecordReport(input, volume);
        break;
      case 1:
        for (const pb::HostStatus status = ConsumeHostStatus(input, volume);
             const auto& entry : status.attachments())
          StoreStatus(volume, "host0", entry);
        break;
      case 2:
        ApplyServerReport(input, fleet);
        break;
      default:
        RecoverVolume(ConsumeHostStatus(input, volume), fleet.topology, volume);
    }
    SW_CHECK(volume.layout().size_bytes() == MakeTestVolume().layout().size_bytes());
    pb::StoredValue value;
    *value.mutable_volume() = volume;
    CheckStorable(value);
    *value.mutable_server() = *fleet.topology.FindServer("server0");
    CheckStorable(value);
    fleet.volumes = {std::make_shared<pb::VolumeRecord>(volume)};
    DescribeVolume(volume, fleet.topology);
    SummarizeFleet(fleet, {});
    for (const RepairStep& step : RepairPlanner({}, /*seed=*/1).PlanRepairs(fleet, {}, kTestTime))
      ApplyRepairStep(volume, step, kTestTime).IgnoreError();
  }
}

}  // namespace
}  // namespace sidewinder

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const google::protobuf::LogSilencer silencer;
  FuzzedDataProvider input(data, size);
  sidewinder::RunInput(input);
  return 0;
}
