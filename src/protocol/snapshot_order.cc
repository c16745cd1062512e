#include "protocol/snapshot_order.h"

#include <fmt/format.h>
#include <openssl/evp.h>

#include <array>
#include <cstring>

#include "base/check.h"

namespace sidewinder {
namespace {

uint64_t HashIdPair(uint64_t first, uint64_t second) {
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  const std::array<uint64_t, 2> input{first, second};
  std::array<uint8_t, EVP_MAX_MD_SIZE> digest{};
  SW_CHECK(EVP_Digest(input.data(), sizeof(input), digest.data(), nullptr, algorithm, nullptr) == 1);
  uint64_t hash = 0;
  std::memcpy(&hash, digest.data(), sizeof(hash));
  return hash;
}

}  // namespace

SnapshotId MakeSnapshotIdPrefix(VolumeId volume_id, uint64_t request_id) {
  return std::max(GetSnapshotIdPrefix(HashIdPair(request_id, volume_id)), 2 * kBackfillBaseIdPrefix);
}

SnapshotId GetContentId(VolumeId volume_id, SnapshotId snapshot_id) {
  return std::max<SnapshotId>(HashIdPair(volume_id, snapshot_id), 1);
}

absl::StatusOr<pb::SnapshotDescription> ApplySnapshotOrder(const pb::SnapshotOrder& order,
                                                           const pb::SnapshotDescription& requested,
                                                           CopyCreation creation) {
  const SnapshotId snapshot_id = requested.snapshot_id();
  pb::SnapshotDescription description = order.description();
  bool is_permitted = false;
  if (creation == CopyCreation::kFill) {
    is_permitted = order.is_backfill() && snapshot_id == description.snapshot_id();
  } else if (requested.is_backfill_base()) {
    is_permitted = order.is_backfill() && GetSnapshotIdPrefix(snapshot_id) == kBackfillBaseIdPrefix;
    description.Clear();
    description.set_is_backfill_base(true);
    description.set_size_bytes(requested.size_bytes());
  } else {
    is_permitted = !order.is_backfill() && GetSnapshotIdPrefix(snapshot_id) == description.snapshot_id();
  }
  if (!is_permitted) {
    return absl::PermissionDeniedError(
        fmt::format("the controller's order does not permit this copy of snapshot_id={:016x}", snapshot_id));
  }
  description.set_snapshot_id(snapshot_id);
  description.set_generation(requested.generation());
  description.set_write_sequence(requested.write_sequence());
  return description;
}

}  // namespace sidewinder
