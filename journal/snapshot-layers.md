# Snapshot layers in the store

**Problem.** A backup paused its guest for the whole copy, and twenty root disks from one image took 130 s. Both need snapshots and clones. A disk must keep each snapshot's
contents through any crash, delay no guest for it, and return the space of a deleted one even when it is full. [The format](../docs/disk-format.md#layers) describes the result.

The first design had been checked with a small model. That model missed three planted bugs in the merge, and had no records in flight, direct writes, relocations or full disks.
Most changes below came from walking the real replay through those cases before any code existed.

## Changes to the first design

| First design | Counterexample or cost | Now |
| --- | --- | --- |
| A record names only its layer. Replay skips a write to an unknown layer, but keeps its intent. | Without the seal, nothing says whose intent that is. | The upper half of the type field names the layer, beside the replica. Replay creates a missing head, so no write is skipped. |
| The child adopts an extent without a record, and discards treat the parent's original extents as present. | The child adopts extent E, discards it and, on a full disk, gets E again. A replay from the old table takes E over with its old valid bits. The original extents must also be remembered. | Adoption is a record, ordered with the child's writes. A discard looks only at the present extents. |
| A merge frees the layer's extents, then its zero bits, then the layer, with a checkpoint before each of five steps. | A freed extent is reused by the child at the same offset, and replay mistakes that for an adoption. | One record removes the layer, and its extents are released like a deleted replica's. A merge takes two checkpoints, or three with zero bits. |
| A discard may clear valid bits where a zero bit hides the ancestors. | A merge moves zero bits without a record. After a crash the parent is back, and shows its old data. | A discard of the layer's own extent ignores zero bits. |
| A fill omits the blocks that are being written. | A seal overlaps everything and writes nothing. | Omitted sectors get another pass. |
| One merge per tree | One unreadable sector would stop every merge of an image's clones. | Only adjacent layers exclude each other. A chain merges from its newest layer, which copies each sector once. |
| Zero bits are a new kind of table entry. | A second index, with its own claims, pins and replay. | They are the valid units of a second owner, with addresses divided by 64. `ExtentMap` needed no new case. |
| A layer counts as a replica toward the limit of 4,096. | 400 replicas with 10 snapshots each would not fit. | Eight layers count as one. |
| Deleting its base discards a filling layer. | A special case without a need: the merge keeps the child's contents. | Removed. |

Three more rules came up while writing the code:

- A layer with a pending child is not removed. A checkpoint could otherwise omit the parent that the child's record names, and the clone would mount empty.
- A read checks at its end that its snapshot still exists. A merge may have passed its extent to a head, which has overwritten it.
- A discard cancels the completions that are reading the parent. The next write may split the same block, which then inherits zeroes.

**A seal as a barrier** would have been simpler: hold later writes until it is applied. It was not built, since it adds a disk round, which is 300 ms on a slow disk.

## Reads

A round takes each sector from the nearest layer that has its unit. Sectors with an `inherit` marker take another round, which starts at the top again, since a merge may have moved them.

Figures are from `sidewinder-store-simulated-load --disk-size 4TiB --prefill`: units of 16 KiB, 20,000 operations per second, 0.2 ms, and virtual time. With `--snapshots 8`, uniform 4 KiB writes
change 5% of the volume between snapshots. That is the worst pattern for layers, since each one holds scattered blocks of every extent. The load starts after a mount, with empty caches.

A read first loaded the checksum page and the hidden data of each layer that had the unit. `InheritedBlockCache` keeps the markers at one bit per block.

| Eight snapshots | Without that cache | With it | No snapshots |
| --- | --- | --- | --- |
| Format 4, 2 GiB: operations per 4 KiB read | 2.69 | 1.87 | 1.02 |
| Format 4, 2 GiB: misaligned writes per second | 4,089 | 5,042 | 10,306 |
| Format 5, 2 GiB: operations per read | 1.14 | 1.05 | 1.00 |
| Format 5, 2 GiB: misaligned writes per second | 6,671 | 7,432 | 10,254 |
| Format 5, 16 GiB with 2% changes, beyond the checksum cache: operations per read | 2.12 | 1.88 | 1.45 |
| The same: time per read, in disk rounds | 1.46 | 1.32 | 1.12 |
| The same: misaligned writes per second | 4,786 | 5,300 | 8,119 |

The first design fetched the checksum pages of four layers ahead, for a modelled 1.75 rounds and 5.5 operations. The cache needs fewer of both, so that was not built.

A large read first fetched each layer from its first needed block to its last. It now splits at gaps above 64 KiB, between the two settings that suit a disk of 20,000 operations and 1 GB per second:

| Largest gap, for a 1 MiB read through eight layers (format 4) | Operations | MiB read | With 0.5% changes: operations | MiB read |
| --- | --- | --- | --- | --- |
| None | 12 | 6.8 | 6.6 | 2.1 |
| 128 KiB | 27 | 3.9 | 8.9 | 1.1 |
| 32 KiB | 55 | 1.6 | 9.7 | 1.0 |

## Writes

| 2 GiB, depth 32, format 5 | No snapshots | Eight | Change |
| --- | --- | --- | --- |
| Aligned 4 KiB | 20,108 | 20,064 | -0.2% |
| 512 bytes | 10,800 | 9,933 | -8% |
| **Misaligned 4 KiB** | 10,254 | 7,291 | **-29%** |
| **The same with 0.5% changes** | 10,254 | 9,055 | **-12%** |
| **The same with 5% changes, at depth 1** | 4,426 | 3,896 | **-12%** |

The goal was a loss under 10%, and misaligned writes miss it. Their two ends often lie in different layers, so completing them takes 1.8 reads instead of one.
That is the whole loss. A later run had 10,509 writes per second of 1.99 operations each, and with snapshots 7,408 of 2.82: the disk's 20,900 operations per second in both.
Leaving such blocks incomplete would need markers per sector, which block checksums exclude.

Where the CPU is the limit, the loss is larger. These are three alternating runs of `sidewinder-store-benchmark load` on tmpfs, with its skewed traffic, on a heavily loaded machine.

| Thousand requests per second | No snapshots | Eight |
| --- | --- | --- |
| Aligned 4 KiB writes | 158, 171, 141 | 162, 133, 124 |
| Misaligned 4 KiB writes | 56, 54, 58 | 37, 36, 36 |
| The reference mix | 101, 81, 103 | 75, 81, 91 |

The test for inherited data had built a range set over all ancestors. Stopping at the first one gave 51 against 40 thousand misaligned writes, in one run, and a flat profile.

**Seals.** With 1,000 writes per second and a seal every 100 ms, the longest write took 0.327 instead of 0.323 ms, and 22.05 ms either way on a disk of 20 ms.

**Volumes without snapshots**, before and after layers, both in format 4. The first version used bitmaps of 1 MiB for every read, on the wrong guess that a few 256-byte operations cost nothing.

| User time per request on tmpfs, in µs | Before | After |
| --- | --- | --- |
| 4 KiB writes | 3.8, 4.6, 4.5 | 4.7, 4.8, 4.0 |
| Misaligned writes | 13.8, 11.5, 14.6 | 11.3, 13.8, 13.0 |
| 4 KiB reads, with those bitmaps | 1.40, 1.46, 1.21 | 1.92, 1.86, 1.97 |
| 4 KiB reads, with bitmaps of the read's size | 1.67, 1.63, 1.65, 1.72 | 1.77, 1.95, 1.61, 1.46 |

## Tests

`StoreLayerCrashTest` runs the shipped store against a model in which each snapshot and clone is a plain copy. It has units of 4 and 16 KiB, misaligned, background and sequential writes, discards,
filling layers, repairs, slow and failed operations, unreadable blocks, flipped bits, full disks and crashes, also during mounts. Each seed ends by deleting all but one head while another replica takes every free extent.

It passed at its first run, which proved little. With planted bugs, the first version needed 287 seeds to find a missing checkpoint, and never found a missing takeover in 300. It now sends bursts of requests
at the start of a merge and just before the crash. 25,500 seeds found no bug in the store, 12,000 of them on format 5.
`SnapshotStoreTest` builds the cases that random timing reaches too rarely.

| Planted bug | Found by |
| --- | --- |
| No checkpoint before the merge, before its zero bits, or after them. These are the three that the first model missed. | The random test, each within 40 seeds |
| A fill overwrites a write in flight. Zero markers ignore a relocation in flight. The cache of markers misses a write, or adds a split block. | The random test, each within 30 seeds |
| No takeover in a replay. Adoption during a discard. A discard trusts a moved zero bit. | One direct test each. The random test found each with format 4, but none in 400 seeds with format 5. |
| The three further rules above. A read misses a fill. Unreadable inherited sectors are copied. A confirmation does not wait for earlier records. | One direct test each |
| Replay creates no missing head, or a seal cancels no relocation | Nothing in 300 seeds. The first drops only unacknowledged writes, and the second leaves the relocation to the next checkpoints. |

## Limits

- A merge returns the extents that it had to copy only at its end, and waits for as long as one inherited sector is unreadable and unrepaired.
- A block that write-back retains in a deleted layer with several children stays a suspect range of those children, since no repair reaches that layer.
- A discard of a whole extent above a snapshot fails on a full disk unless its entry of zero bits exists, although it might free the head's own extent.
