# A terminated destination overwrote a source that the rules had disqualified

**Found by** a model review of the documented limits.

**Symptom.** Acknowledged writes of a resumed source were lost if it was busy at a handover without contact and had ever reconnected or migrated, or if it had booted on the standby and never written.

**Cause.** The host did not remember whether a later VM had connected, or whether the source preceded the migration, and assumed the worst.

**Fix.** It stores both. [client-guards.md](../../client-guards.md) has the options.

**Test.** The last cases of `test_terminated_destination_spares_a_source_that_is_busy_at_the_handover` and `test_terminated_destination_spares_a_source_with_a_single_write`.
