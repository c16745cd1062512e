# A replaced VM wrote if the daemon could not see its process

**Found by** an independent model tester of the clients.

**Symptom.** With the host daemon in its own PID namespace, the old VM's write replaced newer data.

**Cause.** A client without an identity was neither recorded nor refused.

**Fix.** Such a client is identified by the inode of its pidfd. Before Linux 6.9 all of them share one identity, and are refused together. A process that /proc hides is identified by its id alone.

**Test.** `test_daemon_in_a_pid_namespace_refuses_the_replaced_vm` in tests/integration/migration/test_client_admission.py.
