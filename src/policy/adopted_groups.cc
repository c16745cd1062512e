#include "policy/adopted_groups.h"

#include <map>

namespace sidewinder {

std::vector<OutdatedGroupMember> ListOutdatedGroupMembers(const FleetSnapshot& fleet) {
  using Member = std::pair<const SharedVolume*, const pb::SnapshotRecord*>;
  std::map<std::pair<uint64_t, std::string_view>, std::vector<Member>> groups;
  for (const SharedVolume& volume : fleet.volumes) {
    for (const pb::SnapshotRecord& snapshot : volume->catalog().snapshots()) {
      if (snapshot.adopted_group_request_id() != 0)
        groups[{snapshot.adopted_group_request_id(), snapshot.name()}].emplace_back(&volume, &snapshot);
    }
  }
  std::vector<OutdatedGroupMember> outdated_members;
  for (const auto& [key, members] : groups) {
    const Member latest = std::ranges::max(
        members, {}, [](const Member& member) { return member.second->created_unix_milliseconds(); });
    for (const auto& [volume, snapshot] : members) {
      if (snapshot->request_id() != latest.second->request_id() && fleet.topology.IsVerified(**volume))
        outdated_members.push_back({*volume, snapshot->snapshot_id()});
    }
  }
  return outdated_members;
}

}  // namespace sidewinder
