# A repair of the padding after a volume's end stopped the volume

**Found by** an independent model tester of request histories.

**Symptom.** On disks over 1.2 TB, a volume with an unaligned size hung for good after a host restart and a read error, or never finished its resync.

**Cause.** Intent and allocation cover whole units, so repairs reach beyond the volume's last block. The servers' new bound on writes refused them, and the host repeated them for ever.

**Fix.** Servers accept writes up to the next MiB, and the host zeroes unreadable padding up to there.

**Rejected.** Clipping on the host: hosts of earlier releases would still hang during an upgrade, and after a restore of etcd a host may learn the true size late.

**Test.** `test_resync_covers_the_padding_after_the_end_of_a_volume` in tests/integration/disks/test_resync_damage.py.
