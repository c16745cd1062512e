# A read-only last copy was never rebuilt if its peer died without an ejection (partly open)

**Found by** an independent model tester.

**Symptom.** No command reached the data: no replica was added, a read after an attach waited, and a salvage found no source.

**Cause.** The read-only disk could not store the peer's ejection. So the attach kept the dead member, and the server refused the label that announces a replacement.

**Fix.** `declare-lost --allow-data-loss` marks the replica as lost if every remaining member is read-only. An attach then leaves it out, and the server accepts a label that counts all its peers as lost. That label is not stored, so a restore of etcd waits for every server if the list of skipped servers names a replica's server.

**Open.** A mirror that is already serving still waits for the ejection record, until its daemon restarts or the volume is attached again. Committing without the record needs the attach's gate on writes, which a serving mirror lacks. Without that gate, a disk that recovers would acknowledge writes under its old record.

**Tests.** `FailedLastCopyTest`; `test_read_only_last_copy_of_an_attached_volume_is_rebuilt` is expected to fail.
