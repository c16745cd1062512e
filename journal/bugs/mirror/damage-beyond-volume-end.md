# Damage beyond the end of a volume stayed unreadable

**Found by** the simulator.

**Symptom.** A volume whose size is no multiple of 4 KiB reported unreadable sectors that no guest could overwrite.

**Cause.** Comparisons and copies cover the whole last block.

**Fix.** The host writes zeroes over such damage.

**Test.** `UnalignedSizeTest.DamageBeyondTheVolumeIsRepairedWithoutAPeer`.
