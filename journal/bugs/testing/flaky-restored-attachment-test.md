# A test connected to a socket before its host had the volume back

**Found by** a model that ran the test suite.

**Symptom.** `test_hosts_that_lost_power_get_their_volumes_back` failed once with `ENOENT`. The host had just registered, and held no volume yet.

**Cause.** The test waited for the state `healthy` without `refreshed`. That is the stored state, which the API returns while the owner does not report the volume. The cause is from the logs and the code; the race was not forced.

**Fix.** The test also waits until the owners confirm their volumes.

**Test.** The same test.
