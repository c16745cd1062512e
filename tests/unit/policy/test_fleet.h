#pragma once

#include <gmock/gmock.h>

#include "base/check.h"
#include "policy/grants.h"
#include "policy/ownership.h"
#include "policy/topology.h"

namespace sidewinder {

inline constexpr uint64_t kTestTime = 1'800'000'000'000;

inline std::string GetServerName(int server_index) { return "server" + std::to_string(server_index); }

inline pb::ReplicaLocation MakeTestLocation(ReplicaId replica_id, int server_index, int disk_index = 0) {
  pb::ReplicaLocation location;
  location.set_replica_id(replica_id);
  location.set_server(GetServerName(server_index));
  location.set_disk_id(1000 + 100 * server_index + disk_index);
  location.set_disk_index(disk_index);
  return location;
}

// Volume 0 has the replicas 1 and 2, volume 1 has 11 and 12, and so on.
inline pb::VolumeRecord MakeTestVolume(int index = 0, int first_server = 0, int second_server = 1) {
  pb::VolumeLayout layout;
  layout.set_volume_id(500 + index);
  layout.set_name("vol" + std::to_string(index));
  layout.set_size_bytes(100 * kGiB);
  *layout.add_replicas() = MakeTestLocation(10 * index + 1, first_server);
  *layout.add_replicas() = MakeTestLocation(10 * index + 2, second_server);
  return MakeVolumeRecord(layout, kTestTime);
}

inline pb::AcquireVolumeRequest MakeAcquireRequest(const std::string& host, uint64_t session_id,
                                                   uint64_t expected_generation = 0) {
  pb::AcquireVolumeRequest request;
  request.mutable_caller()->set_host(host);
  request.set_session_id(session_id);
  request.set_expected_generation(expected_generation);
  return request;
}

inline pb::Grant AttachTestHost(pb::VolumeRecord& volume, const std::string& host,
                                AttachKind kind = AttachKind::kTakeover) {
  SW_CHECK(AssignHost(volume, host, kind, kTestTime).ok());
  return GrantVolume(volume,
                     MakeAcquireRequest(host, volume.session().session_id() + 10, volume.generation()),
                     kTestTime)
      .value();
}

inline pb::MembershipRecord MakeMembership(uint64_t generation, uint64_t proposal_number,
                                           const std::vector<ReplicaId>& replica_ids) {
  pb::MembershipRecord record;
  record.set_generation(generation);
  record.set_proposal_number(proposal_number);
  record.mutable_in_sync_replica_ids()->Add(replica_ids.begin(), replica_ids.end());
  return record;
}

inline absl::Status ReportMembers(pb::VolumeRecord& volume, const std::vector<ReplicaId>& replica_ids) {
  return StoreMembership(
      volume, volume.owner_host(),
      MakeMembership(volume.generation(), volume.membership().proposal_number() + 1, replica_ids));
}

// The status of an owner that has committed the stored set.
inline pb::AttachmentStatus MakeServingStatus(const pb::VolumeRecord& volume) {
  using Status = pb::AttachmentStatus;
  const IdList& member_ids = volume.membership().in_sync_replica_ids();
  Status status;
  status.set_generation(volume.generation());
  status.set_state(member_ids.size() >= 2 ? Status::HEALTHY : Status::DEGRADED);
  for (const pb::ReplicaLocation& location : volume.layout().replicas()) {
    Status::Replica& replica = *status.add_replicas();
    replica.set_replica_id(location.replica_id());
    replica.set_is_connected(true);
    if (ContainsId(member_ids, location.replica_id())) replica.set_state(Status::Replica::IN_SYNC);
  }
  return status;
}

// Servers with disks of 1 TiB, and host0, all up.
inline FleetSnapshot MakeTestFleet(int server_count, int disk_count = 1,
                                   const std::vector<pb::VolumeRecord>& volumes = {}) {
  FleetSnapshot fleet;
  for (int server_index = 0; server_index < server_count; ++server_index) {
    const auto server = std::make_shared<pb::ServerRecord>();
    server->mutable_registration()->set_name(GetServerName(server_index));
    for (int disk_index = 0; disk_index < disk_count; ++disk_index) {
      pb::DiskReport& disk = *server->mutable_report()->add_disks();
      disk.set_index(disk_index);
      disk.set_disk_id(MakeTestLocation(0, server_index, disk_index).disk_id());
      disk.set_state(pb::DiskReport::UP);
      disk.set_capacity_bytes(kTiB);
    }
    fleet.topology.servers[GetServerName(server_index)] = server;
    fleet.topology.server_presence_counts[GetServerName(server_index)] = 1;
  }
  const auto host = std::make_shared<pb::HostRegistration>();
  host->set_name("host0");
  host->set_supports_replica_count(true);
  fleet.topology.hosts["host0"] = host;
  fleet.topology.host_presence_counts["host0"] = 1;
  for (const pb::VolumeRecord& volume : volumes) {
    fleet.volumes.push_back(std::make_shared<pb::VolumeRecord>(volume));
    fleet.topology.CountVolume(volume, 1);
  }
  return fleet;
}

inline pb::ServerRecord& EditServer(FleetSnapshot& fleet, int server_index) {
  auto& shared = fleet.topology.servers[GetServerName(server_index)];
  const auto copy = std::make_shared<pb::ServerRecord>(*shared);
  shared = copy;
  return *copy;
}

inline pb::DiskReport& EditDisk(FleetSnapshot& fleet, int server_index, int disk_index = 0) {
  return *EditServer(fleet, server_index).mutable_report()->mutable_disks(disk_index);
}

}  // namespace sidewinder
