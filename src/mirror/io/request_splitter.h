#pragma once

#include "mirror/io/read_path.h"
#include "mirror/io/write_path.h"

// Splits guest requests into fragments that fit in a frame. A request completes when all of its fragments
// have.
namespace sidewinder {

void SubmitGuestRead(ReadPath& read_path, ByteRange range, MonotonicTime arrival_time,
                     ResultCallback<BufferList> callback);

// Empty `data` means zeroes.
void SubmitGuestWrite(WritePath& write_path, ByteRange range, Buffer data, MonotonicTime arrival_time,
                      StatusCallback callback);

}  // namespace sidewinder
