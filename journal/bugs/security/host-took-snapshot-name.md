# A host replaced a snapshot by taking its name

**Found by** an independent model tester.

**Symptom.** A revert to `vol0@nightly` restored the host's data.

**Cause.** Every unknown copy was adopted, and the later time, which the host supplied, won the name.

**Fix.** The order sets the name and the time, and a recorded snapshot loses its name only in the recovery from a restore of etcd.

**Test.** `UnorderedCopyIsNeitherListedNorDeletedWithoutARestore`.
