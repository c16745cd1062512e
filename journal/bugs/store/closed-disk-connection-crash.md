# A connection to a disk that is being closed crashed its server

**Found by** an independent model tester of media faults.

**Symptom.** With three of four disks removed while 400 volumes reconnected, the server ended with SIGSEGV.

**Cause.** The listener found the disk's index and posted a task. Before the task ran, the disk was closed and its reopen failed, so the task used a null service. Two gRPC handlers had the same pattern.

**Fix.** Tasks no longer see the pointer. `DiskWorker::PostServiceTask` passes a reference, or runs a second handler if the disk is closed. A controller's command also checks the disk id on the disk's thread, since another device may have been mounted meanwhile.

**Test.** `test_connections_while_removed_disks_are_closed` in tests/integration/disks/test_disk_supervision.py, which fails at da9f91e. It is a race.
