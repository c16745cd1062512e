#include "policy/guest_hosts.h"

#include "policy/owner_suspension.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

using GuestHost = pb::VolumeRecord::GuestHost;

uint64_t GetHostHash(const GuestHost& entry) {
  return entry.host().empty() ? entry.host_hash() : HashHostName(entry.host());
}

auto FindGuestHost(auto& entries, const std::string& host) {
  return std::ranges::find(entries, HashHostName(host), GetHostHash);
}

bool IsGuestHost(const pb::VolumeRecord& volume, const std::string& host) {
  return FindGuestHost(volume.guest_hosts(), host) != volume.guest_hosts().end();
}

// Has no effect if `host` is listed or empty.
void AddGuestHost(pb::VolumeRecord& volume, const std::string& host, uint64_t min_client_sequence) {
  if (host.empty() || IsGuestHost(volume, host)) return;
  GuestHost& entry = *volume.add_guest_hosts();
  entry.set_host(host);
  entry.set_min_client_sequence(min_client_sequence);
}

// A mirror that `host` still runs, as for a repair, serves its guest without another generation.
uint64_t GetLastGenerationBefore(const pb::VolumeRecord& volume, const std::string& host) {
  const pb::VolumeRecord::Session& session = volume.session();
  const bool may_keep_generation = !volume.clean() && (session.host() == host || session.host().empty());
  return may_keep_generation ? session.previous_generation() : volume.generation();
}

bool CanDisplacedHostsReturn(const pb::VolumeRecord& volume, const std::string& host) {
  const uint64_t generation = volume.displaced_hosts().generation();
  // A lost replica may have held writes that were acknowledged to their guests.
  return volume.has_displaced_hosts() && volume.layout().lost_replica_ids().empty() &&
         (generation == volume.generation() ||
          (volume.session().host() == host && generation == GetLastGenerationBefore(volume, host)));
}

// `host` succeeds its peer of a migration. A peer that does not hold the last grant may have missed writes.
void DisplaceLastGrantee(pb::VolumeRecord& volume, const std::string& host) {
  const std::string& grantee = volume.session().host();
  if (grantee.empty() || grantee == host || !IsGuestHost(volume, grantee)) return;
  pb::VolumeRecord::DisplacedHosts displaced_hosts;
  displaced_hosts.set_generation(volume.generation());
  *displaced_hosts.add_hosts() = *FindGuestHost(volume.guest_hosts(), grantee);
  *volume.mutable_displaced_hosts() = std::move(displaced_hosts);
}

}  // namespace

void AddClientSequences(const pb::VolumeRecord& volume, const std::string& host, pb::Assignment& assignment) {
  const auto entry = FindGuestHost(volume.guest_hosts(), host);
  if (entry == volume.guest_hosts().end()) return;
  assignment.set_min_client_sequence(entry->min_client_sequence());
  assignment.set_return_sequence(entry->return_sequence());
}

bool MapsDevice(const pb::VolumeRecord& volume, const std::string& host) {
  return std::ranges::count(volume.device_hosts(), host) > 0;
}

void RecordDeviceRequest(pb::VolumeRecord& volume, const std::string& host, bool maps_device) {
  auto& hosts = *volume.mutable_device_hosts();
  const auto has_left = [&](const std::string& other) {
    return other != GetGuestHost(volume) && other != volume.standby_host();
  };
  hosts.erase(std::remove_if(hosts.begin(), hosts.end(), has_left), hosts.end());
  if (maps_device && !MapsDevice(volume, host)) volume.add_device_hosts(host);
}

void ForgetDeviceRequestsAfterReturn(pb::VolumeRecord& volume, uint64_t sequence) {
  auto& hosts = *volume.mutable_device_hosts();
  const auto has_returned = [&](const std::string& host) {
    const auto entry = FindGuestHost(volume.guest_hosts(), host);
    return entry != volume.guest_hosts().end() &&
           std::max(entry->min_client_sequence(), entry->return_sequence()) > sequence;
  };
  hosts.erase(std::remove_if(hosts.begin(), hosts.end(), has_returned), hosts.end());
}

void AddStandbyGuestHost(pb::VolumeRecord& volume, const std::string& host) {
  volume.clear_displaced_hosts();  // `host` may be one of them, with a mirror that still runs.
  AddGuestHost(volume, host, volume.assignment_sequence());
}

void RetainGuestHosts(pb::VolumeRecord& volume) {
  if (volume.owner_host().empty() || volume.is_repair() || volume.transition() == pb::VolumeRecord::DETACH)
    return;
  const auto has_left = [&](const GuestHost& entry) {
    return GetHostHash(entry) != HashHostName(volume.owner_host()) &&
           GetHostHash(entry) != HashHostName(volume.standby_host());
  };
  auto& entries = *volume.mutable_guest_hosts();
  entries.erase(std::remove_if(entries.begin(), entries.end(), has_left), entries.end());
  AddGuestHost(volume, volume.owner_host(), 0);
  AddGuestHost(volume, volume.standby_host(), 0);
}

void DisplaceGuestHosts(pb::VolumeRecord& volume, const std::string& host) {
  constexpr int kMaxDisplacedHostCount = 8;
  if (IsGuestHost(volume, host)) {
    DisplaceLastGrantee(volume, host);
  } else if (!volume.guest_hosts().empty()) {
    if (!CanDisplacedHostsReturn(volume, host)) volume.clear_displaced_hosts();
    volume.mutable_displaced_hosts()->set_generation(GetLastGenerationBefore(volume, host));
    auto& entries = *volume.mutable_displaced_hosts()->mutable_hosts();
    entries.MergeFrom(volume.guest_hosts());
    if (const auto entry = FindGuestHost(entries, host); entry != entries.end()) {
      entry->set_return_sequence(volume.assignment_sequence());
      *volume.add_guest_hosts() = *entry;
      entries.erase(entry);
    }
    AddGuestHost(volume, host, volume.assignment_sequence());
    entries.DeleteSubrange(0, std::max(entries.size() - kMaxDisplacedHostCount, 0));
  }
  RetainGuestHosts(volume);
}

void RecordReturn(pb::VolumeRecord& volume, const std::string& host) {
  FindGuestHost(*volume.mutable_guest_hosts(), host)->set_return_sequence(volume.assignment_sequence());
}

void RecordUnwrittenGeneration(pb::VolumeRecord& volume) {
  if (volume.has_displaced_hosts() &&
      volume.displaced_hosts().generation() == volume.session().previous_generation())
    volume.mutable_displaced_hosts()->set_generation(volume.generation());
}

void AddGuestHostsToGrant(const pb::VolumeRecord& volume, pb::AccessGrant& grant) {
  for (const GuestHost& entry : volume.guest_hosts()) {
    pb::StoredGuestHost& stored = *grant.add_guest_hosts();
    stored.set_host_hash(GetHostHash(entry));
    stored.set_min_client_sequence(entry.min_client_sequence());
    stored.set_return_sequence(entry.return_sequence());
    stored.set_is_suspended(!GetSuspendedHost(volume).empty());
  }
}

void AdoptGuestHosts(pb::VolumeRecord& volume, const pb::StoredGrant& grant) {
  volume.clear_displaced_hosts();
  volume.clear_guest_hosts();
  for (const pb::StoredGuestHost& stored : grant.guest_hosts()) {
    GuestHost& entry = *volume.add_guest_hosts();
    entry.set_host_hash(stored.host_hash());
    entry.set_min_client_sequence(stored.min_client_sequence());
    entry.set_return_sequence(stored.return_sequence());
  }
  // An unknown host, so that the next one refuses its former clients.
  if (volume.guest_hosts().empty()) volume.add_guest_hosts();
}

void RaiseClientSequences(pb::VolumeRecord& volume, const std::string& host, const pb::Assignment& claim) {
  AddGuestHost(volume, host, 0);
  GuestHost& entry = *FindGuestHost(*volume.mutable_guest_hosts(), host);
  const auto raise_sequence = [&](uint64_t stored, uint64_t claimed) {
    return std::max(stored, std::min(claimed, volume.assignment_sequence()));
  };
  entry.set_min_client_sequence(raise_sequence(entry.min_client_sequence(), claim.min_client_sequence()));
  entry.set_return_sequence(raise_sequence(entry.return_sequence(), claim.return_sequence()));
}

}  // namespace sidewinder
