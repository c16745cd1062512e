#pragma once

#include <filesystem>
#include <memory>
#include <set>
#include <string_view>

#include "attachment/attachment_environment.h"

namespace sidewinder {

// One volume's assignment, mirror state and write marks in a shared file mapping; see docs/state-file.md.
// Updates are plain memory stores, except that a new mirror state also replaces a counter file. Destruction
// keeps the file. Not thread-safe.
class MappedStateFile final : public AttachmentStateFile {
 public:
  static constexpr size_t kMaxAssignmentSize = 8 * kKiB;
  static constexpr size_t kMaxSignedGrantSize = 4 * kKiB;

  // Fails if `path` exists.
  static absl::StatusOr<std::unique_ptr<MappedStateFile>> Create(const std::filesystem::path& path,
                                                                 std::string_view boot_id,
                                                                 const pb::Assignment& assignment);
  // Returns DataLoss if the file is invalid (incomplete, corrupt, a copy or from another boot),
  // AlreadyExists if it belongs to another cluster than the process, and Unimplemented for an unknown format
  // version. Does not modify the file.
  static absl::StatusOr<std::unique_ptr<MappedStateFile>> Open(const std::filesystem::path& path,
                                                               std::string_view boot_id);
  static absl::Status RemoveFiles(const std::filesystem::path& path);
  ~MappedStateFile() override;

  const pb::StoredAttachment& content() const override { return content_; }
  // The serialized `assignment` must be at most kMaxAssignmentSize.
  void StoreAssignment(const pb::Assignment& assignment) override;
  void StoreGuests(const pb::StoredGuests& guests) override;
  void StoreWriters(const pb::StoredWriters& writers) override;
  void StoreWritingVm(const pb::WritingVm& vm) override;
  // Requires at most kMaxSignedGrantSize.
  void StoreSignedGrant(const std::string& signed_grant);
  // Stores that of the process.
  void StoreClusterId();
  void StoreEvent(const pb::Event& event);
  void EraseEvents(const std::set<uint64_t>& event_ids);
  absl::Status RemoveFile() { return RemoveFiles(path_); }

  std::optional<pb::MirrorState> LoadState() override;
  void StoreState(const pb::MirrorState& state) override;
  void EraseState() override;
  void StoreDetachRecord(const pb::MembershipRecord& record) override;
  WriteMark LoadMark(ReplicaId replica_id) override;
  void StoreMark(int slot_index, ReplicaId replica_id, WriteMark mark) override;

 private:
  struct Layout;

  MappedStateFile(std::filesystem::path path, Layout& layout) : path_(std::move(path)), layout_(layout) {}

  static absl::StatusOr<std::unique_ptr<MappedStateFile>> MapFile(const std::filesystem::path& path,
                                                                  int descriptor);
  bool LoadContent();
  void StoreContent();
  // Stores the content, and invalidates every earlier copy of the file.
  void CommitContent();
  bool IsCopy() const;
  void EraseMarks();

  const std::filesystem::path path_;
  Layout& layout_;
  pb::StoredAttachment content_;
};

}  // namespace sidewinder
