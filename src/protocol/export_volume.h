#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/types.h"
#include "proto/volume.pb.h"

// An *export volume* serves a snapshot read-only on one host. It is a hidden clone. If the export has a base,
// the clone is larger than the snapshot, and stores a *change bitmap* behind it, which is thus mirrored,
// verified and moved like the data. A set bit means that the unit is *unchanged*, so an unwritten or torn
// bitmap only lists too much. See journal/snapshot-exports.md.
namespace sidewinder {

inline constexpr char kExportVolumePrefix[] = "snapshot-export.";
// The NBD export name under which base:allocation shows only the changes.
inline constexpr char kChangesExportName[] = "changes";
inline constexpr uint64_t kChangeUnitSize = 4 * kKiB;    // No store tracks smaller units.
inline constexpr uint64_t kChangePageLength = 8 * kGiB;  // The part of a snapshot that one call compares.

inline bool IsExportVolumeName(std::string_view name) { return name.starts_with(kExportVolumePrefix); }
// True for the results of MakeExportVolumeName. Before 3.0.0, a user's volume could have the prefix alone.
bool HasExportVolumeHashes(std::string_view name);
// Common to the exports of all snapshots of `volume`.
std::string MakeExportVolumePrefix(std::string_view volume);
std::string MakeExportVolumeName(std::string_view volume, std::string_view snapshot, std::string_view host);
uint64_t GetExportVolumeSize(const pb::ExportSource& source);

// Returns the blocks of the export volume that hold the bits of `range`.
ByteRange LocateChangeBits(const pb::ExportSource& source, ByteRange range);
// The part of the snapshot from `offset`, which must be inside it, that is at most kChangePageLength long.
ByteRange GetChangePage(const pb::ExportSource& source, uint64_t offset);
// Returns the contents of LocateChangeBits(page). `page` must start at a multiple of kChangePageLength.
Buffer EncodeChangeBits(ByteRange page, const std::vector<ByteRange>& changed_ranges);
// Returns the changed parts of `range`, sorted and disjoint. `bits` starts with the bit of `first_offset`.
std::vector<ByteRange> DecodeChangeBits(ByteRange range, uint64_t first_offset,
                                        std::span<const uint8_t> bits);

}  // namespace sidewinder
