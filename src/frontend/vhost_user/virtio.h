#pragma once

// The kernel's definitions of the virtio 1.x layouts, which are little-endian.

#define VIRTIO_RING_NO_LEGACY  // The legacy helpers are not valid C++.
#include <linux/virtio_blk.h>
#include <linux/virtio_config.h>
#include <linux/virtio_ring.h>

#include <bit>

static_assert(std::endian::native == std::endian::little);
