# `status --wait` returned before volumes were recovered

**Found by** an independent model tester of restores.

**Symptom.** It reported health ok with no volumes, and `volume provision --resume` then created an empty volume under a live one's name.

**Cause.** Neither the health checks nor a creation looked at the search.

**Fix.** `RESTORE_SEARCH_PENDING` names the servers, `status --wait` waits, and a creation is refused.

**Cost.** After a restore, no volume is created while a server is down and not declared lost.

**Test.** `test_name_of_a_volume_that_is_not_yet_recovered_is_not_free` in tests/integration/etcd_restore/test_restore_names.py.
