#include "base/write_mark.h"

namespace sidewinder {

bool IsMarkCovered(WriteMark mark, std::span<const WriteMark> mount_history) {
  if (mark.mount_id == 0) return true;
  for (const WriteMark& last_mark : mount_history) {
    if (last_mark.mount_id == mark.mount_id) return mark.sequence <= last_mark.sequence;
  }
  return !mount_history.empty() &&
         GetMountCount(mark.mount_id) < GetMountCount(mount_history.front().mount_id);
}

}  // namespace sidewinder
