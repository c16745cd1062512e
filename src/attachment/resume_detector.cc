#include "attachment/resume_detector.h"

#include <algorithm>

#include "base/qemu.h"

namespace sidewinder {
namespace {

// Of each list in a peer's state, which is untrusted. A volume has no more NBD connections.
constexpr int kMaxPeerVmCount = 64;

}  // namespace

ResumeDetector::Vm* ResumeDetector::FindVm(BlockDevice::ClientId client) const {
  const auto entry = clients_.find(client);
  return entry != clients_.end() ? entry->second : nullptr;
}

void ResumeDetector::AddClient(BlockDevice::ClientId client, uint64_t process_id, ClientOrigin origin,
                               bool is_synchronized) {
  if (origin == ClientOrigin::kTool) return;
  Vm& vm = vms_[process_id];
  clients_[client] = &vm;
  if (origin == ClientOrigin::kNewVm) {
    if (is_synchronized) vm.source_ids = peer_vm_ids_;
    return;
  }
  vm.has_run = true;
  vm.resend_deadline = loop_.GetTime() + kQemuResendTimeout;
  vm.destination_times.clear();
}

void ResumeDetector::RemoveClient(BlockDevice::ClientId client) {
  const Vm* const vm = FindVm(client);
  clients_.erase(client);
  if (std::ranges::none_of(clients_, [vm](const auto& entry) { return entry.second == vm; }))
    std::erase_if(vms_, [vm](const auto& entry) { return &entry.second == vm; });
}

void ResumeDetector::ResetPeer() {
  for (auto& [process_id, vm] : vms_) {
    vm.source_ids.clear();
    vm.destination_times.clear();
    vm.has_run = true;  // Writes outside a migration are not tracked.
  }
  peer_vm_ids_.clear();
  destination_ids_.clear();
  revocation_times_.clear();
}

bool ResumeDetector::StartWrite(BlockDevice::ClientId client, MonotonicTime input_time) {
  Vm* const vm = FindVm(client);
  if (vm == nullptr) return false;
  vm->has_run = true;
  ++vm->write_count;
  bool has_resumed = false;
  for (const auto& [destination_id, write_time] : std::exchange(vm->destination_times, {})) {
    if (input_time < write_time) continue;
    revocation_times_[destination_id] = loop_.GetTime();
    has_resumed = true;
  }
  return has_resumed;
}

bool ResumeDetector::RecordSubmittedWrite(BlockDevice::ClientId client) {
  Vm* const vm = FindVm(client);
  return vm != nullptr && !vm->source_ids.empty() && !std::exchange(vm->has_written, true);
}

void ResumeDetector::FinishWrite(BlockDevice::ClientId client) {
  if (Vm* const vm = FindVm(client)) --vm->write_count;
}

bool ResumeDetector::HasRevocationSince(MonotonicTime time) const {
  return std::ranges::any_of(revocation_times_, [time](const auto& entry) { return entry.second >= time; });
}

bool ResumeDetector::IsRevoked(BlockDevice::ClientId client) const {
  const Vm* const vm = FindVm(client);
  return vm != nullptr && vm->is_revoked;
}

void ResumeDetector::AddToState(pb::PeerState& state, MonotonicTime answered_start_time) {
  for (const auto& [process_id, vm] : vms_) {
    pb::PeerVm& entry = *state.add_vms();
    entry.set_id(process_id);
    if (vm.has_written && !vm.is_revoked)
      entry.mutable_source_ids()->Assign(vm.source_ids.begin(), vm.source_ids.end());
  }
  std::erase_if(revocation_times_, [&](const auto& entry) { return entry.second < answered_start_time; });
  for (const auto& [process_id, time] : revocation_times_) state.add_revoked_vm_ids(process_id);
}

std::vector<uint64_t> ResumeDetector::ApplyPeerState(const pb::PeerState& state, bool is_standby) {
  const std::set<uint64_t> known_ids = std::exchange(destination_ids_, {});
  peer_vm_ids_.clear();
  for (int index = 0; index < std::min(state.vms_size(), kMaxPeerVmCount); ++index) {
    const pb::PeerVm& peer_vm = state.vms(index);
    peer_vm_ids_.push_back(peer_vm.id());
    if (peer_vm.source_ids().empty()) continue;
    destination_ids_.insert(peer_vm.id());
    // A VM that is busy at the first report is no source, but a replaced VM that drains its queue.
    if (!is_standby || known_ids.contains(peer_vm.id())) continue;
    for (auto& [process_id, vm] : vms_) {
      if (vm.has_run && !vm.is_revoked && vm.write_count == 0 && loop_.GetTime() >= vm.resend_deadline &&
          vm.destination_times.size() < kMaxPeerVmCount &&
          std::ranges::count(peer_vm.source_ids(), process_id) > 0)
        vm.destination_times[peer_vm.id()] = loop_.GetTime();
    }
  }
  const auto first_id = state.revoked_vm_ids().begin();
  std::vector<uint64_t> revoked_ids(first_id,
                                    first_id + std::min(state.revoked_vm_ids_size(), kMaxPeerVmCount));
  for (const uint64_t process_id : revoked_ids) {
    if (const auto entry = vms_.find(process_id); entry != vms_.end()) entry->second.is_revoked = true;
  }
  return revoked_ids;
}

}  // namespace sidewinder
