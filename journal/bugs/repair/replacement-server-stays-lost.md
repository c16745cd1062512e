# A replacement with a lost server's name was never used

**Found by** an independent model tester who followed leads from the code.

**Symptom.** It stayed `up,lost`, and its volumes kept one replica.

**Cause.** Only `drain --cancel` cleared the flag.

**Fix.** A heartbeat clears it once every disk is mounted and none is one of the lost server's.

**Test.** `test_replacement_with_the_name_of_a_lost_server_is_used` in tests/integration/repairs/test_repair_progress.py, which fails at da9f91e.
