# A creation just after an undeclared restore reused a lost name

**Found by** a model's sweep of simulator seeds (4017198).

**Symptom.** A volume was created 100 ms after etcd's directories were copied back, with the name of a volume that the copy lacked. One of the two confirmed volumes then got a suffix.

**Cause.** A controller that has just started waits for the nodes' positions before it acts on a record. A creation acts on the absence of a record, and did not wait.

**Fix.** After an unconfirmed restart of etcd, a creation or a salvage waits as well. It then finds the name in use. If no node that knows the earlier volume answers in time, the creation succeeds, and the rule for names in docs/api.md applies.

**Cost.** Up to 2 s, once, after etcd and every controller have restarted.

**Test.** `NameOfALostVolumeIsNotReusedBeforeTheNodesHaveReported` in tests/unit/policy/restore_scenario_test.cc.

**Second attempt.** An independent model tester of restores started both servers of the lost volume late, and the volume with the data got the suffix. A creation now also needs the audit of all servers but one, apart from those declared lost:
a volume has two servers, so one of them is then audited. After a power loss of the whole site with two dead servers, no volume can be created until `controller confirm-etcd`, and status says so
(`test_name_of_a_lost_volume_is_not_reused_while_its_servers_are_late`). Servers that the copy does not know cannot be waited for, so the rule for names remains.
