# A salvage copied the wrong replica

**Found by** two independent model testers, in three cases.

**Symptom.** It took an unfinished replacement instead of a clone's complete replica, a half-resynced replica instead of a consistent one of the same age, and with `--from-lost-replica` the older of two.

**Cause.** The rank assumed that a replica without an owner's record is empty, and ignored a started resync. Lost replicas were not ranked at all.

**Fix.** One ranking serves both forms. It counts a clone's initial data, and prefers a replica that no resync has changed. The warning names such a replica if the source is later but may be mixed. The order of the lost replicas in the record no longer matters, so its sorting is gone.

The new volume also no longer inherits `is_replaced_for_outage`, which kept its rebuilds from being cancelled.

**Test.** `SalvageSourceTest`.
