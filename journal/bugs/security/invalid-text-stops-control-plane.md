# One invalid byte in a host's error message stopped the control plane permanently

**Found by** an independent model tester.

**Symptom.** A host failed a revert with a message that was not UTF-8. Every command then failed with "etcd key ... is corrupt", also `certificate revoke`, and also after a restart.

**Cause.** A gRPC status carries raw bytes. protobuf serializes such a string but does not parse it, and one undecodable value blocked every controller.

**Fix.** `FromGrpcStatus` replaces invalid bytes, since everything else that a node sends has been parsed. `EncodeValue` parses each value back, and repairs its strings if that fails. `DecodeValue` repairs in the same way, so a cluster with such a record recovers by its upgrade. A corrupt event is ignored, and no other key blocks a revocation.

**Not changed.** A volume's record with any other damage, which takes a manual write to etcd, still stops the other volumes' changes. Without that record, the leader would take its replicas for orphans and remove its attachment.

**Tests.** `StoredFormatTest.InvalidTextIsNeitherStoredNorFatal` and `CorruptValueBlocksOnlyWhatDependsOnIt`.

**Cost.** One more parse per write to etcd.
