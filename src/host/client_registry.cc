#include "host/client_registry.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "absl/time/clock.h"
#include "base/qemu.h"
#include "base/status_macros.h"
#include "host/private_directory.h"
#include "service/files.h"

namespace sidewinder {
namespace {

absl::Status MakeMappedError(std::string_view subject, ProcessIdentity process) {
  return absl::PermissionDeniedError(
      fmt::format("refusing {} pid={}: the volume is mapped to a block device. Use that, or detach the "
                  "volume and attach it without one",
                  subject, process.process_id));
}

absl::Status MakeSecondVmError(ProcessIdentity process, std::string_view user, std::string_view advice = "") {
  return absl::PermissionDeniedError(
      fmt::format("refusing the VM with pid={}: the VM {} uses the volume. Stop that VM first{}",
                  process.process_id, user, advice));
}

absl::Status CheckPeerHasNoVm(ProcessIdentity process, PeerVmState state) {
  if (state == PeerVmState::kPresent) return MakeSecondVmError(process, "on the other host");
  if (state == PeerVmState::kNone) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("refusing the VM with pid={}: the other host of the migration does not answer, and may "
                  "have a VM. If it "
                  "has none, detach that host with --force",
                  process.process_id));
}

}  // namespace

ClientRegistry::ClientRegistry(const std::filesystem::path& run_directory, VolumeId volume_id)
    : path_(GetVolumeFilePath(run_directory, volume_id, ".clients")) {}

absl::Status ClientRegistry::SynchronizeFile() {
  if (!is_loaded_) SW_RETURN_IF_ERROR(LoadEntries());
  return is_stored_ ? absl::OkStatus() : StoreEntries();
}

absl::Status ClientRegistry::LoadEntries() {
  const absl::StatusOr<std::string> content = ReadFile(path_);
  if (!content.ok() && !absl::IsNotFound(content.status())) return content.status();
  std::istringstream text(content.value_or(""));
  std::list<Entry> entries;
  for (Entry entry; text >> entry.process.process_id >> entry.process.start_time >> entry.sequence;) {
    if (MayBeRunning(entry.process)) entries.push_back(entry);
  }
  text.clear();
  unplugged_vms_.clear();
  std::string keyword;
  for (ProcessIdentity process; text >> keyword >> process.process_id >> process.start_time;)
    unplugged_vms_.push_back(process);
  // Each further line starts with "#", at which earlier releases stop. The loop above has read the first one.
  text.clear();
  successions_.clear();
  for (uint64_t guest_id = 0, value = 0; text >> keyword >> guest_id >> value; text >> keyword) {
    if (keyword == "latest") {
      latest_vm_id_ = guest_id;
      replacement_sequence_ = value;
    }
    if (keyword == "precedes") successions_.push_back({guest_id, value});
    for (Entry& entry : entries) {
      if (keyword == "kind" && entry.process.Encode() == guest_id)
        entry.kind = static_cast<ClientKind>(value);
    }
  }
  for (Entry& entry : entries) {
    if (entry.kind != ClientKind::kUnknown) continue;
    SW_ASSIGN_OR_RETURN(const ClientKind kind, ReadClientKind(entry.process, path_.stem().string()));
    entry.kind = AdjustKind(entry.process, kind);
  }
  entries_ = std::move(entries);
  file_size_ = content.value_or("").size();
  is_loaded_ = true;
  return absl::OkStatus();
}

// Overwrites whole pages in place, so that a revocation needs neither free space nor a descriptor. A kill
// interrupts a write only between pages, and no line spans two.
absl::Status ClientRegistry::StoreEntries() {
  constexpr size_t kLineLength = 64;
  constexpr size_t kPageSize = 4 * kKiB;
  std::string text;
  const auto append_line = [&](std::string_view line) {
    text += fmt::format("{:{}}\n", line, kLineLength - 1);
  };
  for (const Entry& entry : entries_)
    append_line(fmt::format("{} {} {}", entry.process.process_id, entry.process.start_time, entry.sequence));
  for (const ProcessIdentity process : unplugged_vms_)
    append_line(fmt::format("unplugged {} {}", process.process_id, process.start_time));
  for (const Entry& entry : entries_)
    append_line(fmt::format("# kind {} {}", entry.process.Encode(), static_cast<int>(entry.kind)));
  for (const Succession& succession : successions_)
    append_line(fmt::format("# precedes {} {}", succession.predecessor_id, succession.successor_id));
  append_line(fmt::format("# latest {} {}", latest_vm_id_, replacement_sequence_));
  text.resize((std::max({text.size(), file_size_, kPageSize}) + kPageSize - 1) / kPageSize * kPageSize, ' ');
  if (!file_.IsOpen()) file_ = FileDescriptor(open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  int error_number = errno;
  if (file_.IsOpen()) error_number = posix_fallocate(file_.get(), 0, static_cast<off_t>(text.size()));
  if (error_number == 0 && pwrite(file_.get(), text.data(), text.size(), 0) != std::ssize(text))
    error_number = EIO;
  if (error_number != 0) return absl::ErrnoToStatus(error_number, "cannot write " + path_.string());
  file_size_ = text.size();
  is_stored_ = true;
  return absl::OkStatus();
}

ClientKind ClientRegistry::AdjustKind(ProcessIdentity process, ClientKind kind) const {
  return std::ranges::count(unplugged_vms_, process) > 0 ? ClientKind::kMigratedVm : kind;
}

void ClientRegistry::RemoveUnpluggedVmsThatExited() {
  std::erase_if(unplugged_vms_, std::not_fn(MayBeRunning));
}

void ClientRegistry::CommitChange() {
  const auto has_valid_entry = [this](uint64_t guest_id) {
    return std::ranges::any_of(entries_, [&](const Entry& entry) {
      return entry.process.Encode() == guest_id && entry.sequence != 0;
    });
  };
  std::erase_if(successions_, [&](const Succession& succession) {
    return !has_valid_entry(succession.predecessor_id) || !has_valid_entry(succession.successor_id);
  });
  admitted_writers_.clear();
  is_stored_ = false;
  if (const absl::Status status = SynchronizeFile(); !status.ok()) spdlog::error(status.ToString());
}

absl::StatusOr<std::shared_ptr<void>> ClientRegistry::AddConnection(ProcessIdentity process,
                                                                    const ConnectionContext& context) {
  SW_RETURN_IF_ERROR(RefuseIfRevoked(process.Encode()));
  RemoveUnpluggedVmsThatExited();
  entries_.remove_if([](const Entry& entry) { return entry.is_lost && !MayBeRunning(entry.process); });
  auto entry = std::ranges::find_if(
      entries_, [&](const Entry& other) { return other.is_lost && other.process == process; });
  const bool is_reconnect = entry != entries_.end();
  if (is_reconnect) {
    if (const absl::Status status = CheckReturningClient(*entry, context); !status.ok()) {
      entry->refusal_time = absl::Now();
      return status;
    }
  } else {
    // A further connection keeps the order of the processes, also once the first one has closed.
    entry = std::ranges::find(entries_, process, &Entry::process);
    if (entry == entries_.end()) {
      SW_RETURN_IF_ERROR(CheckNewClient(process, context));
      RecordPredecessors(process);
      const ClientKind kind = AdjustKind(process, context.kind);
      if (IsVm(kind)) latest_vm_id_ = process.Encode();
      if (IsVm(kind) && kind != ClientKind::kIncomingVm) replacement_sequence_ = context.sequence;
    }
    entry = entries_.emplace(entry);
  }
  const Entry previous_entry =
      std::exchange(*entry, {process, context.sequence, AdjustKind(process, context.kind), /*is_lost=*/false,
                             /*has_reconnected=*/is_reconnect});
  CommitChange();
  if (const absl::Status status = SynchronizeFile(); !status.ok()) {
    *entry = previous_entry;
    if (!is_reconnect) entries_.erase(entry);
    return status;
  }
  return std::shared_ptr<void>(nullptr, scope_.Bind([this, entry](void*) {
    if (entry->kind == ClientKind::kIncomingVm &&
        std::ranges::count(entries_, entry->process, &Entry::process) == 1)
      unplugged_vms_.push_back(entry->process);
    entries_.erase(entry);
    CommitChange();
  }));
}

// Substitutes for QEMU's image lock, which a socket lacks.
absl::Status ClientRegistry::CheckNewClient(ProcessIdentity process, const ConnectionContext& context) const {
  const ClientKind kind = AdjustKind(process, context.kind);
  if (IsVm(kind) && device_guest_id_) return MakeMappedError("the VM with", process);
  if (!IsVm(kind) || kind == ClientKind::kIncomingVm) return absl::OkStatus();
  if (const std::optional<uint64_t> vm_id = FindCurrentVm(context.return_sequence)) {
    return MakeSecondVmError(process, fmt::format("with pid={}", *vm_id),
                             ", or if it has lost its connection, detach and attach the volume");
  }
  return CheckPeerHasNoVm(process, context.peer_vm_state);
}

// A detach lets a new VM or a device use the volume while the former VM is absent.
absl::Status ClientRegistry::CheckReturningClient(const Entry& client,
                                                  const ConnectionContext& context) const {
  const uint64_t return_sequence = context.return_sequence;
  if (!IsVm(client.kind) || !IsAbsent(client.process)) return absl::OkStatus();
  if (device_guest_id_) return MakeMappedError("the VM with", client.process);
  // An incoming VM may continue the VM that has replaced `client`.
  const bool was_replaced = client.sequence < replacement_sequence_ && !IsCurrentVm(client, return_sequence);
  bool is_earlier = true;
  for (const Entry& other : entries_) {
    is_earlier &= other.process != client.process;
    const bool is_migration = !was_replaced && (is_earlier ? client : other).kind == ClientKind::kIncomingVm;
    if (other.process == client.process || is_migration || !IsCurrentVm(other, return_sequence)) continue;
    // Release 3.0.0 can leave two current VMs. The first to reconnect then keeps the volume.
    if (!other.is_lost || !IsCurrentVm(client, return_sequence))
      return MakeSecondVmError(client.process, fmt::format("with pid={}", other.process.process_id));
  }
  // That later VM may have migrated since.
  const bool has_later_vm = latest_vm_id_ != 0 && latest_vm_id_ != client.process.Encode();
  return has_later_vm && !IsCurrentVm(client, return_sequence)
             ? CheckPeerHasNoVm(client.process, context.peer_vm_state)
             : absl::OkStatus();
}

absl::Status ClientRegistry::CheckNewDevice(uint64_t return_sequence) const {
  const std::optional<uint64_t> vm_id = FindCurrentVm(return_sequence);
  if (!vm_id) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("the VM with pid={} uses the volume's socket; stop it first", *vm_id));
}

bool ClientRegistry::IsCurrentVm(const Entry& entry, uint64_t return_sequence) const {
  return IsVm(entry.kind) && entry.sequence != 0 && (!entry.is_lost || entry.sequence >= return_sequence) &&
         MayBeRunning(entry.process);
}

std::optional<uint64_t> ClientRegistry::FindCurrentVm(uint64_t return_sequence) const {
  for (const Entry& entry : entries_) {
    if (IsCurrentVm(entry, return_sequence)) return entry.process.process_id;
  }
  return std::nullopt;
}

void ClientRegistry::RecordPredecessors(ProcessIdentity process) {
  for (const Entry& entry : entries_) {
    // Revoking the identity {0, 0} would refuse every later process that shares it.
    const bool is_hidden = entry.process.process_id == 0 && entry.process.start_time != 0;
    if ((entry.kind == ClientKind::kReplayingTool || is_hidden) && IsAbsent(entry.process))
      successions_.push_back({entry.process.Encode(), process.Encode()});
  }
}

void ClientRegistry::RecordLostConnection(uint64_t guest_id) {
  const auto entry = std::ranges::find_if(
      entries_, [&](const Entry& other) { return !other.is_lost && other.process.Encode() == guest_id; });
  if (entry == entries_.end()) return;
  entries_.insert(entry, *entry)->is_lost = true;
  CommitChange();
}

absl::Status ClientRegistry::AddLostConnection(ProcessIdentity process, ClientKind kind, uint64_t sequence) {
  SW_RETURN_IF_ERROR(SynchronizeFile());
  if (HasRecord(process)) return absl::OkStatus();
  entries_.push_back({process, sequence, kind});
  CommitChange();
  return SynchronizeFile();
}

void ClientRegistry::RetainConnections() {
  scope_.Reset();
  admitted_writers_.clear();
  for (Entry& entry : entries_) entry.is_lost = true;
  RemoveUnpluggedVmsThatExited();
  if (!is_loaded_ || !entries_.empty() || !unplugged_vms_.empty()) return;
  unlink(path_.c_str());
  file_ = {};
  is_stored_ = false;
}

absl::Status ClientRegistry::RefuseIfRevoked(uint64_t guest_id) {
  const auto entry = std::ranges::find_if(entries_, [&](const Entry& other) {
    return other.process.Encode() == guest_id && other.sequence == 0;
  });
  if (entry == entries_.end()) return absl::OkStatus();
  entry->refusal_time = absl::Now();
  return absl::PermissionDeniedError(
      fmt::format("refusing pid={} until it restarts: another guest may have written since it connected",
                  entry->process.process_id));
}

absl::Status ClientRegistry::AdmitWrite(uint64_t guest_id, uint64_t return_sequence) {
  if (admitted_writers_.contains(guest_id)) [[likely]]
    return absl::OkStatus();
  SW_RETURN_IF_ERROR(guest_id == device_guest_id_ ? CheckToolWrite({}, return_sequence)
                                                  : AdmitProcessWrite(guest_id, return_sequence));
  RevokeConnectionsBefore(return_sequence);
  SW_RETURN_IF_ERROR(SynchronizeFile());
  admitted_writers_.insert(guest_id);
  return absl::OkStatus();
}

void ClientRegistry::SetDevice(std::optional<uint64_t> guest_id) {
  if (std::exchange(device_guest_id_, guest_id) != guest_id) admitted_writers_.clear();
}

absl::Status ClientRegistry::AdmitProcessWrite(uint64_t guest_id, uint64_t return_sequence) {
  SW_RETURN_IF_ERROR(RefuseIfRevoked(guest_id));
  const auto writer =
      std::ranges::find(entries_, guest_id, [](const Entry& entry) { return entry.process.Encode(); });
  if (writer == entries_.end()) return absl::InternalError("the writer has no recorded connection");
  if (device_guest_id_) return MakeMappedError("the writes of", writer->process);
  if (!IsVm(writer->kind)) SW_RETURN_IF_ERROR(CheckToolWrite(*writer, return_sequence));
  for (auto entry = entries_.begin(); IsVm(writer->kind) && entry != writer; ++entry) {
    if (IsVm(entry->kind) && entry->sequence != 0) RevokeProcess(entry->process.Encode());
  }
  for (const Succession& succession : std::vector(successions_)) {
    if (succession.successor_id == guest_id) RevokeProcess(succession.predecessor_id);
  }
  return absl::OkStatus();
}

absl::Status ClientRegistry::CheckToolWrite(const Entry& writer, uint64_t return_sequence) const {
  bool is_earlier = true;
  for (const Entry& entry : entries_) {
    is_earlier &= &entry != &writer;
    // A process that /proc hides may be a terminated VM that repeats its writes.
    const bool may_be_vm =
        IsVm(entry.kind) || (entry.kind == ClientKind::kUnknown && entry.process.process_id != 0 &&
                             is_earlier && (entry.has_reconnected || IsAbsent(entry.process)));
    if (!may_be_vm || entry.sequence == 0 || (entry.sequence < return_sequence && IsAbsent(entry.process)) ||
        !MayBeRunning(entry.process))
      continue;
    return absl::PermissionDeniedError(fmt::format(
        "refusing the writes of pid={}: the VM with pid={} uses the volume. Stop that VM, or if it has lost "
        "its connection, detach and attach the volume",
        writer.process.process_id, entry.process.process_id));
  }
  return absl::OkStatus();
}

bool ClientRegistry::IsAbsent(ProcessIdentity process) const {
  return std::ranges::all_of(entries_,
                             [&](const Entry& entry) { return entry.process != process || entry.is_lost; });
}

void ClientRegistry::RevokeConnectionsBefore(uint64_t sequence) {
  admitted_writers_.clear();  // Each new assignment calls this, and may change the `return_sequence`.
  bool has_changed = false;
  for (Entry& entry : entries_) {
    if (entry.sequence == 0 || entry.sequence >= sequence || !IsAbsent(entry.process)) continue;
    entry.sequence = 0;
    has_changed = true;
  }
  if (has_changed) CommitChange();
}

void ClientRegistry::RevokeProcess(uint64_t guest_id) {
  SynchronizeFile().IgnoreError();  // CommitChange reports an error.
  for (Entry& entry : entries_) {
    if (entry.process.Encode() == guest_id) entry.sequence = 0;
  }
  CommitChange();
}

ClientKind ClientRegistry::GetClientKind(uint64_t guest_id) const {
  // So the rules for an undone migration protect the device, and protect against it.
  if (guest_id == device_guest_id_) return ClientKind::kIncomingVm;
  const auto entry =
      std::ranges::find(entries_, guest_id, [](const Entry& other) { return other.process.Encode(); });
  return entry != entries_.end() ? entry->kind : ClientKind::kUnknown;
}

bool ClientRegistry::HasReconnected(uint64_t guest_id) const {
  if (guest_id == device_guest_id_) return true;  // Its id is never reused.
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return entry.process.Encode() == guest_id && !entry.is_lost && entry.has_reconnected;
  });
}

std::vector<uint64_t> ClientRegistry::ListLostConnections(bool is_revoked) const {
  std::vector<uint64_t> guest_ids;
  for (const Entry& entry : entries_) {
    if (entry.is_lost && (entry.sequence == 0) == is_revoked) guest_ids.push_back(entry.process.Encode());
  }
  return guest_ids;
}

std::vector<uint32_t> ClientRegistry::ListRefusedProcesses() const {
  const absl::Time min_refusal_time =
      absl::Now() - absl::FromChrono(kMaxQemuRetryInterval + kQemuResendTimeout);
  std::vector<uint32_t> process_ids;
  for (const Entry& entry : entries_) {
    if (entry.refusal_time == absl::InfinitePast()) continue;
    if (entry.process.process_id != 0 ? MayBeRunning(entry.process) : entry.refusal_time > min_refusal_time)
      process_ids.push_back(entry.process.process_id);
  }
  return process_ids;
}

bool ClientRegistry::HasLostClient() const {
  return std::ranges::any_of(entries_, [](const Entry& entry) {
    return entry.is_lost && entry.sequence != 0 && entry.process.process_id != 0 &&
           MayBeRunning(entry.process);
  });
}

}  // namespace sidewinder
