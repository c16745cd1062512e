# A restart or a restore undid revocations

**Found by** a model reviewer; the security manual listed it as a limit.

**Symptom.** A restarted server accepted a revoked host until its first heartbeat, and a restored etcd accepted it for good.

**Cause.** Only etcd stored the list.

**Fix.** Controllers sign it. Nodes keep it in `run_directory`, and return it when etcd has an earlier version. A reboot loses the file, but a rebooted node serves nothing before a heartbeat.

**Test.** `test_restarted_server_refuses_a_revoked_host_without_a_controller` and `test_restored_etcd_gets_the_revocations_back` in tests/integration/security/test_revocation_durability.py.
