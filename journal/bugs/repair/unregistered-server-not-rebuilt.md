# A dead server that a restored etcd lacked was never rebuilt

**Found by** a second independent model tester of the operator's tools.

**Symptom.** Its volumes kept one replica, and `declare-lost` said that it did not exist.

**Cause.** Only registered servers were timed and accepted.

**Fix.** A server that a layout names counts as down, is timed, and can be declared lost.

**Test.** `test_dead_server_that_a_restored_etcd_lacks_is_rebuilt` in tests/integration/repairs/test_repair_progress.py, which fails at da9f91e.
