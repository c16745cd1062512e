# The only VM was refused, with health ok

**Found by** an independent model tester of the fix for replaced VMs.

**Symptom.** After an unused attach to another host was reverted, the VM's I/O hung.

**Cause.** Any assignment of another host counted as a replacement of the VM.

**Fix.** A detach report says whether a guest has sent a write in its generation. If no generation since the displacement can have had one, the earlier hosts return. A restarted or silent host proves nothing. Status reports a refused process as `CLIENT_REFUSED`.

**First attempt.** It admitted the old VM after its successor had written on the same host, which `test_replaced_vm_cannot_write_after_a_restore` showed. The second attempt excluded the earlier clients when a new one connected, so a reader cost the VM its disk. Now the first write, or a handover, excludes those that are still absent; a standby alone did so at first, and must not. It also remembered only the last host that had written, and refused a VM that had only read.

**Beside a standby.** An independent model tester of the clients detached the VM's host beside an unused standby, and no later attach admitted the VM. Only an unlisted host displaced others, so a host that left a migration was forgotten. Now the holder of the last grant is remembered when its peer becomes the only host. A host without that grant may have missed writes, and is still forgotten.

**Still open.** The VM is refused if the volume returns by `--standby`, because the other host's mirror still runs and has reported nothing. A heartbeat is no proof, since a write can follow it. The warning of `volume detach` now names `--takeover`, which detaches that host first (`test_vm_continues_on_the_standby_of_an_unused_host`, an expected failure).

**Test.** `test_vm_continues_after_its_unused_standby_has_been_the_owner`, `test_write_on_the_former_standby_refuses_the_vm`, `test_vm_continues_after_unused_attach_to_another_host`, `test_client_that_precedes_the_vm_after_an_unused_attach` and `test_write_before_a_restart_of_the_other_host_refuses_the_vm` in tests/integration/migration/test_client_admission.py; tests/unit/policy/guest_hosts_test.cc.
