# A checksum page without a version could zero saved data

**Found by** an independent model tester of split blocks and block markers, by reading the code. No release had it.

**Symptom.** After one fault in a checksum page, a read returned zeroes for saved data, without an error. In the test of a format 3 disk, 504 of 512 sectors did.

**Cause.** A wrong checksum used to be harmless, because the data had to match it. Two new uses trust the page alone: a block marker
needs no data and is the same for every block, and a resync keeps a stale sector that matches the source's stored checksum. Page versions
make both safe, but two kinds of page have none:

| Page | Fault | Result |
| --- | --- | --- |
| Unchanged since format 2 or 3 | Another page with markers is misdirected to it | Zeroes |
| No room in the version table, as on a disk of 35.75 MiB or one that format 1 had filled | It is reverted to the marker of a first write | Zeroes |
| The same | It is reverted to an old checksum | The damage report names the checksum of the old data |

The simulator could not meet them: its disks are new, and have whole version tables.

**Fix.** Markers have only ever been stored with a stamp, so a page sector with a marker and no stamp counts as lost. A page without room for its
version gets zeroes instead of markers, and reports no lost checksums.

| Rejected option | Why |
| --- | --- |
| Markers that depend on the block's offset | They end the log's repeated runs, and do not expose a reverted page. |
| Distrust every marker of a page at version 0 | After the loss of both copies of a version sector, intact markers would read as damage. |
| Distrust single marker values in a sector without a stamp | One in 2^30 old checksums equals one, so an upgrade would damage about 8 sectors of a full 4.6 TB disk. |

**What remains.** A page from format 2 or 3 still reports its checksums. They mislead only a replica that has been stale since before the upgrade, and only after a fault in that page.
A misdirected page sector whose only marker values are in partly written blocks was [fixed later](misdirected-partly-marked-page.md).

**Two histories.** A page from format 2 or 3 has no stamp, and sector S holds X with X's checksum.

| | First history | Second history |
| --- | --- | --- |
| Writes to S | X | X, then Y |
| Fault | None | After the journal was reused, the disk reverts S and its page sector. |
| This disk | X, its checksum, and the latest mark | The same: a mark counts journal records, and no other block depends on the page. |
| The host and etcd | Marks and membership | The same |

The first history must serve X, so the second does too. Only the peer differs, and only while it survives: it holds X in one and Y in the other, and both pass their checksums. So a scrub reports a mismatch, but cannot choose.
A stamp that a conversion adds later certifies whatever the page then holds. It ends the exposure to later reverts, and cannot expose an earlier one.

An independent model tester found no fix for a single copy. Beside a healthy peer, comparing every read as for format 1 would turn the old data into `EIO`. That was not built: it doubles the reads of every volume
of those formats until its scrub, against a disk that silently reverts two related sectors, which is outside the promised faults.
With a peer it is therefore an open bug, and `test_peer_exposes_a_block_that_reverted_with_its_unversioned_page` is expected to fail.

A page that is reverted alone is different, since the data then fails its checksum. A conversion must not give that outdated checksum a version, or a resync would take it as proof that a stale sector is current.

**Test.** `Format3PageTest` and `UnversionedPageTest` in tests/unit/store/unversioned_page_test.cc.
