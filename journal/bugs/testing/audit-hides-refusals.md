# The audit could not see a host refuse the right VM

**Found by** a model review of the changed checks.

**Symptom.** None. Each connection came from a new process, which no host refuses.

**Fix.** Each client connects from one process until its host refuses that process and accepts another. It records the refusal, and `false_refusal` requires a write from another host since that VM's last one.
A pass of every scenario had 15 refusals, all justified.

The same record was checked again without each exception of [the audit](../../audit.md#reports-that-changed-the-checker) for waits, ejections and saved writes:

| Exception | Reports without it | Result |
| --- | --- | --- |
| An attach may wait for any replica | 0 if only in-sync replicas count | Narrowed to those |
| An attach may wait for an in-sync replica or the control plane | 80 waits, 64 of them from the control plane's 5 s to start | Stays: the manual lists both waits |
| An attach ends with its first successful request, not after 2 s | 0 | Stays: nothing bounds the wait for a server that is down |
| A stalled attach shows etcd's in-sync set and ejection count | 0 | Stays: that is what the product reports |

A later pass reported 2,908 failed writes of one client. `live_migration` has two writers, and the host now fails the writes of a client that the other has superseded, until it disconnects.
The scenario therefore ends with a restart of the host daemons, after which a client whose writes failed connects as a new VM. The restart alone did not help, since the host remembers the process. Until then the checker allows those errors, but only after a write of that client has waited 0.5 s while the other host wrote.

**Test.** `false_refusal/only_guest` and `test_refusal_needs_a_write_of_another_host_after_the_last_own_one` in tests/integration/tools/test_audit_checker.py.
