#include "attachment/resume_detector.h"

#include <algorithm>

#include "base/qemu.h"

namespace sidewinder {

ResumeDetector::Vm* ResumeDetector::FindVm(BlockDevice::ClientId client) const {
  const auto entry = clients_.find(client);
  return entry != clients_.end() ? entry->second : nullptr;
}

void ResumeDetector::StoreVm(Vm& vm) {
  if (vm.record.start_sequence() == 0)
    vm.record.set_start_sequence(state_file_.content().assignment().sequence());
  vm.record.set_source_sequence(stored_.source_sequence());
  vm.record.set_resume_sequence(stored_.resume_sequence());
  stored_ = vm.record;
  state_file_.StoreWritingVm(stored_);
}

void ResumeDetector::AddClient(BlockDevice::ClientId client, uint64_t process_id, ClientKind kind) {
  Vm& vm = vms_[process_id];
  clients_[client] = &vm;
  if (stored_.process_id() == process_id) vm.record = stored_;
  vm.record.set_process_id(process_id);
  if (kind == ClientKind::kBootedVm && vm.GetFirstSequence() == 0)
    vm.boot_sequence = state_file_.content().assignment().sequence();
  if (!is_migrating_) StoreVm(vm);
}

void ResumeDetector::RemoveClient(BlockDevice::ClientId client) {
  const Vm* const vm = FindVm(client);
  clients_.erase(client);
  if (std::ranges::none_of(clients_, [vm](const auto& entry) { return entry.second == vm; }))
    std::erase_if(vms_, [vm](const auto& entry) { return &entry.second == vm; });
}

void ResumeDetector::SetMigrating(bool is_migrating) {
  is_migrating_ = is_migrating;
  if (is_migrating) return;
  has_peer_held_write_ = false;
  if (stored_.resume_sequence() != 0 || stored_.is_displaced()) {
    stored_.clear_resume_sequence();
    stored_.clear_is_displaced();
    state_file_.StoreWritingVm(stored_);
  }
  for (auto& [process_id, vm] : vms_) {
    vm.record.clear_is_displaced();
    if (vm.record.start_sequence() == 0) StoreVm(vm);
  }
}

void ResumeDetector::RecordRelease() {
  for (auto& [process_id, vm] : vms_) {
    vm.record.set_is_displaced(vm.GetFirstSequence() != 0);
    vm.is_draining = vm.write_count > 0;
  }
  if (stored_.process_id() == 0) return;
  stored_.set_is_displaced(true);
  state_file_.StoreWritingVm(stored_);
}

void ResumeDetector::StartWrite(BlockDevice::ClientId client) {
  Vm* const vm = FindVm(client);
  if (vm == nullptr) return;
  if (vm->record.start_sequence() == 0 && vm->write_count == 0)
    vm->record.set_has_no_source(has_peer_held_write_);
  if (vm->write_count++ == 0 && loop_.GetTime() >= vm->finish_time + kQemuResendTimeout)
    vm->is_draining = false;
}

bool ResumeDetector::RecordSubmittedWrite(BlockDevice::ClientId client) {
  Vm* const vm = FindVm(client);
  if (vm == nullptr || (vm->record.process_id() == stored_.process_id() && !vm->record.is_displaced()))
    return false;
  const bool has_resumed = vm->record.is_displaced() && !vm->is_draining;
  if (has_resumed) {
    stored_.set_source_sequence(vm->GetFirstSequence());
    stored_.set_resume_sequence(state_file_.content().assignment().sequence());
    resume_time_ = loop_.GetTime();
  }
  vm->record.clear_is_displaced();
  StoreVm(*vm);
  return has_resumed;
}

void ResumeDetector::FinishWrite(BlockDevice::ClientId client) {
  Vm* const vm = FindVm(client);
  if (vm == nullptr) return;
  --vm->write_count;
  vm->finish_time = loop_.GetTime();
}

bool ResumeDetector::IsUnwrittenDestination(BlockDevice::ClientId client) const {
  const Vm* const vm = FindVm(client);
  return vm != nullptr && vm->GetFirstSequence() == 0;
}

bool ResumeDetector::IsRevoked(BlockDevice::ClientId client) const {
  const Vm* const vm = FindVm(client);
  return vm != nullptr && vm->is_revoked;
}

std::optional<uint64_t> ResumeDetector::ApplyPeerState(const pb::PeerState& state) {
  const pb::WritingVm& peer_vm = state.writing_vm();
  has_peer_held_write_ = !state.held_writes().empty();
  if (stored_.has_no_source() || peer_vm.source_sequence() >= stored_.start_sequence() ||
      stored_.start_sequence() >= peer_vm.resume_sequence())
    return std::nullopt;
  if (const auto entry = vms_.find(stored_.process_id()); entry != vms_.end())
    entry->second.is_revoked = true;
  return stored_.process_id();
}

}  // namespace sidewinder
