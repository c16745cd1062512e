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

void ResumeDetector::AddClient(BlockDevice::ClientId client, uint64_t process_id, ClientKind kind,
                               bool is_reconnect) {
  // A VM that has closed its connections has unplugged the disk, so its record is that of an earlier use.
  if (stored_.process_id() == process_id && !is_reconnect && !vms_.contains(process_id)) StoreRecord({});
  for (auto& [other_id, other_vm] : vms_) other_vm.may_have_successor |= other_id != process_id;
  Vm& vm = vms_[process_id];
  vm.may_have_successor |= is_reconnect || kind != ClientKind::kBootedVm;
  clients_[client] = &vm;
  if (stored_.process_id() == process_id) vm.record = stored_;
  vm.record.set_process_id(process_id);
  vm.record.set_is_incoming(kind == ClientKind::kIncomingVm);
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
  if (stored_.resume().sequence() != 0 || stored_.is_displaced()) {
    stored_.clear_resume();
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
  const bool has_resumed = vm->record.is_displaced() && !(vm->is_draining && vm->may_have_successor);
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
