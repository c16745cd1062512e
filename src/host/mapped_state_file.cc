#include "host/mapped_state_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>

#include "base/check.h"
#include "base/cluster_id.h"
#include "base/status_macros.h"
#include "base/time.h"
#include "runtime/file_descriptor.h"
#include "service/atomic_slot.h"
#include "service/counter_file.h"

namespace sidewinder {
namespace {

constexpr uint32_t kFormatVersion = 1;
// The same layout. Release 2.0.1 must refuse it, since it would eject a replica of a quorum volume without
// etcd, and serve an export as a writable volume.
constexpr uint32_t kGuardedFormatVersion = 2;

struct FileHeader {
  std::array<char, 8> magic = {'S', 'W', 'S', 'T', 'A', 'T', 'E', '\0'};
  uint32_t format_version = kFormatVersion;
  std::array<char, 36> boot_id{};
};

FileHeader MakeHeader(std::string_view boot_id) {
  FileHeader header;
  boot_id.copy(header.boot_id.data(), header.boot_id.size());
  return header;
}

struct StoredMark {
  ReplicaId replica_id = 0;
  WriteMark mark;
};

absl::Status MakeFileError(int error_number, std::string_view operation, const std::filesystem::path& path) {
  return absl::ErrnoToStatus(error_number, fmt::format("cannot {} state file {}", operation, path.string()));
}

absl::Status MakeInvalidFileError(const std::filesystem::path& path, std::string_view reason) {
  return absl::DataLossError(fmt::format("state file {} {}", path.string(), reason));
}

absl::Status CheckHeader(const std::filesystem::path& path, int descriptor, std::string_view boot_id) {
  const FileHeader expected_header = MakeHeader(boot_id);
  FileHeader header;
  const ssize_t read_size = pread(descriptor, &header, sizeof(header), 0);
  if (read_size < 0) return MakeFileError(errno, "read", path);
  if (read_size != sizeof(header) || header.magic != expected_header.magic) {
    return MakeInvalidFileError(path, "has no valid header");
  }
  if (header.format_version != kFormatVersion && header.format_version != kGuardedFormatVersion) {
    return absl::UnimplementedError(fmt::format(
        "state file {} has format_version={}, and this release reads only {} and {}; start the release "
        "that wrote it",
        path.string(), header.format_version, kFormatVersion, kGuardedFormatVersion));
  }
  return header.boot_id == expected_header.boot_id ? absl::OkStatus()
                                                   : MakeInvalidFileError(path, "is from another boot");
}

std::filesystem::path GetCounterPath(std::filesystem::path path) {
  return path.replace_extension(".sequence");
}

uint64_t CountAllocatedBlocks(const std::filesystem::path& path) {
  struct stat attributes {};
  stat(path.c_str(), &attributes);
  return attributes.st_blocks;
}

}  // namespace

struct MappedStateFile::Layout {
  FileHeader header;
  std::array<AtomicSlot<sizeof(StoredMark)>, kMaxReplicaCount> marks;
  AtomicSlot<32 * kKiB> content;
};

absl::StatusOr<std::unique_ptr<MappedStateFile>> MappedStateFile::Create(const std::filesystem::path& path,
                                                                         std::string_view boot_id,
                                                                         const pb::Assignment& assignment) {
  const FileDescriptor descriptor(open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!descriptor.IsOpen()) return MakeFileError(errno, "create", path);
  EraseCounterFile(GetCounterPath(path));
  // Without the allocation, a store to the mapping would raise SIGBUS once the file system is full.
  const int error_number = posix_fallocate(descriptor.get(), 0, sizeof(Layout));
  auto file =
      error_number == 0 ? MapFile(path, descriptor.get()) : MakeFileError(error_number, "allocate", path);
  if (!file.ok()) {
    unlink(path.c_str());
    return file;
  }
  // Until its last store the file is invalid. The magic follows the version, so that it is never "unknown".
  FileHeader& header = (*file)->layout_.header;
  header.format_version = kFormatVersion;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  header = MakeHeader(boot_id);
  (*file)->EraseMarks();
  (*file)->content_.set_cluster_id(GetClusterId());
  (*file)->StoreAssignment(assignment);
  return file;
}

absl::StatusOr<std::unique_ptr<MappedStateFile>> MappedStateFile::Open(const std::filesystem::path& path,
                                                                       std::string_view boot_id) {
  const FileDescriptor descriptor(open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!descriptor.IsOpen()) return MakeFileError(errno, "open", path);
  SW_RETURN_IF_ERROR(CheckHeader(path, descriptor.get(), boot_id));
  if (lseek(descriptor.get(), 0, SEEK_END) != sizeof(Layout))
    return MakeInvalidFileError(path, "has the wrong size");
  auto file = MapFile(path, descriptor.get());
  if (file.ok() && !(*file)->LoadContent()) return MakeInvalidFileError(path, "fails its checksum");
  if (file.ok() && IsForeignCluster((*file)->content_.cluster_id())) {
    return absl::AlreadyExistsError(
        DescribeClusterMismatch("state file " + path.string(), (*file)->content_.cluster_id(), "this host"));
  }
  if (file.ok() && (*file)->IsCopy()) return MakeInvalidFileError(path, "is a copy");
  return file;
}

absl::StatusOr<std::unique_ptr<MappedStateFile>> MappedStateFile::MapFile(const std::filesystem::path& path,
                                                                          int descriptor) {
  static_assert(offsetof(Layout, marks) == 48 && offsetof(Layout, content) == 656 && sizeof(Layout) == 66232);
  void* address =
      mmap(nullptr, sizeof(Layout), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, descriptor, 0);
  if (address == MAP_FAILED) return MakeFileError(errno, "map", path);
  return std::unique_ptr<MappedStateFile>(new MappedStateFile(path, *static_cast<Layout*>(address)));
}

MappedStateFile::~MappedStateFile() { munmap(&layout_, sizeof(Layout)); }

void MappedStateFile::StoreAssignment(const pb::Assignment& assignment) {
  *content_.mutable_assignment() = assignment;
  StoreContent();
}

void MappedStateFile::StoreGuests(const pb::StoredGuests& guests) {
  *content_.mutable_guests() = guests;
  StoreContent();
}

void MappedStateFile::StoreWriters(const pb::StoredWriters& writers) {
  *content_.mutable_writers() = writers;
  StoreContent();
}

void MappedStateFile::StoreWritingVm(const pb::WritingVm& vm) {
  *content_.mutable_writing_vm() = vm;
  StoreContent();
}

void MappedStateFile::StoreSignedGrant(const std::string& signed_grant) {
  content_.set_signed_grant(signed_grant);
  StoreContent();
}

void MappedStateFile::StoreClusterId() {
  content_.set_cluster_id(GetClusterId());
  StoreContent();
}

void MappedStateFile::StoreEvent(const pb::Event& event) {
  *content_.add_unreported_events() = event;
  StoreContent();
}

void MappedStateFile::EraseEvents(const std::set<uint64_t>& event_ids) {
  auto& events = *content_.mutable_unreported_events();
  const auto is_listed = [&](const pb::Event& event) { return event_ids.contains(event.id()); };
  events.erase(std::remove_if(events.begin(), events.end(), is_listed), events.end());
  StoreContent();
}

absl::Status MappedStateFile::RemoveFiles(const std::filesystem::path& path) {
  if (unlink(path.c_str()) != 0) return MakeFileError(errno, "remove", path);
  EraseCounterFile(GetCounterPath(path));
  return absl::OkStatus();
}

std::optional<pb::MirrorState> MappedStateFile::LoadState() {
  if (!content_.has_mirror_state()) return std::nullopt;
  pb::MirrorState state = content_.mirror_state();
  if (content_.state_sequence() == 0) state.set_may_be_copy(true);
  return state;
}

void MappedStateFile::StoreState(const pb::MirrorState& state) {
  *content_.mutable_mirror_state() = state;
  content_.clear_detach_record();
  CommitContent();
}

void MappedStateFile::EraseState() {
  // The state goes first: a state without its marks could accept a rolled-back disk.
  content_.clear_mirror_state();
  content_.clear_detach_record();
  CommitContent();
  EraseMarks();
}

void MappedStateFile::StoreDetachRecord(const pb::MembershipRecord& record) {
  *content_.mutable_detach_record() = record;
  StoreContent();
}

WriteMark MappedStateFile::LoadMark(ReplicaId replica_id) {
  for (const auto& slot : layout_.marks) {
    const auto bytes = slot.LoadBytes();
    SW_CHECK(bytes.has_value());
    StoredMark stored_mark;
    std::memcpy(&stored_mark, bytes->data(), bytes->size());
    if (stored_mark.replica_id == replica_id) return stored_mark.mark;
  }
  return {};
}

void MappedStateFile::StoreMark(int slot_index, ReplicaId replica_id, WriteMark mark) {
  SW_CHECK(slot_index >= 0 && slot_index < kMaxReplicaCount);
  const StoredMark stored_mark{replica_id, mark};
  layout_.marks[slot_index].StoreBytes(&stored_mark, sizeof(stored_mark));
}

bool MappedStateFile::LoadContent() {
  for (const auto& slot : layout_.marks) {
    if (!slot.LoadBytes()) return false;
  }
  const auto bytes = layout_.content.LoadBytes();
  return bytes && content_.ParseFromArray(bytes->data(), static_cast<int>(bytes->size()));
}

void MappedStateFile::StoreContent() {
  const std::string bytes = content_.SerializeAsString();
  const bool is_guarded = content_.mirror_state().record().quorum_generation() != 0 ||
                          content_.assignment().layout().has_export_source();
  if (is_guarded) layout_.header.format_version = kGuardedFormatVersion;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  layout_.content.StoreBytes(bytes.data(), bytes.size());
  std::atomic_signal_fence(std::memory_order_seq_cst);
  if (!is_guarded) layout_.header.format_version = kFormatVersion;
}

// The counter follows the content, so a kill or a failed store at any point leaves a valid file.
void MappedStateFile::CommitContent() {
  const auto store_counter = [this] {
    const absl::Status status = StoreCounterFile(GetCounterPath(path_), content_.state_sequence());
    if (!status.ok()) spdlog::error("a copy of the state file may go unnoticed: {}", status.ToString());
    return status.ok();
  };
  if (content_.state_sequence() == 0) {
    if (!store_counter()) return StoreContent();
    // A copy lacks space beyond its end, and a truncation frees it.
    const FileDescriptor descriptor(open(path_.c_str(), O_RDWR | O_CLOEXEC));
    fallocate(descriptor.get(), FALLOC_FL_KEEP_SIZE, sizeof(Layout), 16 * kKiB);
    content_.set_allocated_block_count(CountAllocatedBlocks(path_));
  }
  // The monotonic clock orders the files of successive attachments.
  content_.set_state_sequence(std::max<uint64_t>(content_.state_sequence() + 1,
                                                 MonotonicTime::clock::now().time_since_epoch() / 1ns));
  StoreContent();
  store_counter();
}

bool MappedStateFile::IsCopy() const {
  const std::optional<uint64_t> min_sequence = LoadCounterFile(GetCounterPath(path_));
  return (min_sequence ? content_.state_sequence() < *min_sequence : content_.state_sequence() != 0) ||
         CountAllocatedBlocks(path_) < content_.allocated_block_count();
}

void MappedStateFile::EraseMarks() {
  for (int slot_index = 0; slot_index < kMaxReplicaCount; ++slot_index) StoreMark(slot_index, 0, {});
}

}  // namespace sidewinder
