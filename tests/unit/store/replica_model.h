#pragma once

#include <deque>
#include <vector>

#include "base/buffer.h"
#include "base/types.h"

namespace sidewinder {

// The values that each sector of one replica may have under the contract of Store.
class ReplicaModel {
 public:
  using WriteId = uint32_t;  // Also the write's sequence.

  struct PendingRead {
    ByteRange range;
    std::vector<uint32_t> oldest_indexes;
    std::vector<uint32_t> quiet_history_sizes;  // 0 where a write was outstanding.
  };

  ReplicaModel(ReplicaId replica_id, uint64_t size) : replica_id_(replica_id), sectors_(size / kSectorSize) {}

  WriteId StartWrite(ByteRange range, bool is_zeroes);
  Buffer CreateData(WriteId write_id) const;
  absl::Status FinishWrite(WriteId write_id, bool succeeded);

  PendingRead StartRead(ByteRange range) const;
  absl::Status FinishRead(const PendingRead& read, const Buffer& data);

  void ClearIntent(WriteId sequence);
  // Fails every outstanding write.
  void Crash();

  // These two require that every sector has just been read with no write outstanding.
  absl::Status CheckIntent(const std::vector<ByteRange>& ranges) const;
  absl::Status CheckAllocation(const std::vector<ByteRange>& ranges) const;

  WriteId GetLastWriteId() const { return writes_.size() - 1; }
  WriteId GetLastAcknowledgedId() const { return last_acknowledged_id_; }

 private:
  struct Write {
    ByteRange range;
    bool is_zeroes = true;
    bool is_outstanding = false;
    bool needs_intent = false;
  };
  struct Sector {
    std::vector<WriteId> history{0};
    uint32_t oldest_index = 0;  // The first element of `history` that a read may return.
    uint32_t outstanding_count = 0;
  };

  void FillSector(WriteId write_id, uint64_t sector_index, uint8_t* output) const;
  absl::Status CheckCoverage(const std::vector<ByteRange>& ranges, bool Write::*flag, bool value,
                             const char* name) const;

  ReplicaId replica_id_;
  std::vector<Sector> sectors_;
  std::deque<Write> writes_{Write{}};
  WriteId last_acknowledged_id_ = 0;
  WriteId last_id_before_mount_ = 0;
};

}  // namespace sidewinder
