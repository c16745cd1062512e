# A VM that had once migrated could plug a volume that the other host's VM used

**Found by** an independent model tester.

**Symptom.** An unrelated VM hot-plugged the volume on the standby, and overwrote the first VM's data.

**Cause.** `-incoming` alone exempted it, for the sake of destinations that name the socket through a link.

**Fix.** The command line must name the socket too, and the host resolves links.

**Test.** `test_unrelated_incoming_vm_does_not_plug_a_volume_that_the_other_host_uses`.

**Cost.** A destination can no longer get the disk through its monitor.
