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
  StoreRecord(vm.record);
}

void ResumeDetector::StoreRecord(pb::WritingVm record) {
  *record.mutable_resume() = stored_.resume();
  stored_ = std::move(record);
  state_file_.StoreWritingVm(stored_);
}

void ResumeDetector::ForgetVm(uint64_t process_id) {
  if (stored_.process_id() == process_id && !vms_.contains(process_id)) StoreRecord({});
}

void ResumeDetector::AddClient(BlockDevice::ClientId client, uint64_t process_id, ClientFacts facts) {
  // A VM that has closed its connections has unplugged the disk, so its record is that of an earlier use.
  if (!facts.is_reconnect) ForgetVm(process_id);
  for (auto& [other_id, other_vm] : vms_) other_vm.has_later_vm |= other_id != process_id;
  Vm& vm = vms_[process_id];
  vm.has_later_vm |= facts.has_later_vm;
  clients_[client] = &vm;
  if (stored_.process_id() == process_id) vm.record = stored_;
  const bool is_incoming = facts.kind == ClientKind::kIncomingVm;
  vm.record.set_process_id(process_id);
  vm.record.set_is_incoming(is_incoming);
  if (!is_incoming || !is_migrating_) vm.record.set_precedes_migration(true);
  if (!is_migrating_) return StoreVm(vm);
  if (is_incoming || vm.GetFirstSequence() != 0) return;
  if (facts.is_reconnect || facts.has_later_vm) {
    if (facts.kind == ClientKind::kBootedVm) vm.boot_sequence = state_file_.content().assignment().sequence();
    return;
  }
  // It was admitted because neither host had a VM, so it precedes each VM that the peer runs from now on.
  vm.record.set_start_sequence(1);
  vm.record.set_is_displaced(!facts.is_on_owner);
  StoreVm(vm);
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
  if (stored_.resume().sequence() != 0 || stored_.is_displaced() ||
      (stored_.process_id() != 0 && !stored_.precedes_migration())) {
    stored_.set_precedes_migration(true);
    stored_.clear_resume();
    stored_.clear_is_displaced();
    state_file_.StoreWritingVm(stored_);
  }
  for (auto& [process_id, vm] : vms_) {
    vm.record.clear_is_displaced();
    vm.record.set_precedes_migration(true);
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
  const bool has_resumed = vm->record.is_displaced() && !(vm->is_draining && vm->MayHaveSuccessor());
  if (has_resumed) {
    stored_.mutable_resume()->set_source_sequence(vm->GetFirstSequence());
    stored_.mutable_resume()->set_sequence(state_file_.content().assignment().sequence());
    stored_.mutable_resume()->set_was_busy(vm->is_draining);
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
  const pb::WritingVm::Resume& resume = state.writing_vm().resume();
  has_peer_held_write_ = !state.held_writes().empty();
  if (stored_.has_no_source() || resume.source_sequence() >= stored_.start_sequence() ||
      stored_.start_sequence() >= resume.sequence() || (resume.was_busy() && !stored_.is_incoming()))
    return std::nullopt;
  if (const auto entry = vms_.find(stored_.process_id()); entry != vms_.end())
    entry->second.is_revoked = true;
  return stored_.process_id();
}

}  // namespace sidewinder
