# An ejected, empty replica became the volume after a restore

**Found by** an independent model tester of restores.

**Symptom.** The survivor's server was down while etcd restarted empty. The volume became healthy on the other replica, and read as zeroes.

**Cause.** A label named only the server of its last replica, and the registered servers were taken for all servers.

**Fix.** Labels name the server and disk of every replica, and the verification waits for each replica of the latest label. They hold 32-bit hashes, since servers of earlier releases accept 200 bytes. Running servers echo the list of servers, which gives the names.

**Cost.** The list adds about 4 KB to each server heartbeat and its reply at 300 servers. Audits rewrite every label once after an upgrade or a restore.

**Test.** `test_ejected_empty_replica_waits_for_the_survivor` in tests/integration/etcd_restore/test_restore_replicas.py.
