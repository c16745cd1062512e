# A slow NBD backup delayed a guest's large write by 9 s

**Found by** an independent model tester of the clients.

**Symptom.** Eight connections with 32 MiB reads over a 12 MB/s link held the volume's shared memory, and never stalled.

**Cause.** The reserve for large requests was shared per connection, so the guest queued behind all of them.

**Fix.** A process that holds no shared memory goes first, and has a further 32 MiB.

**Test.** `TransmissionTest.LargeRequestDoesNotWaitForTheConnectionsOfAnotherProcess`.
