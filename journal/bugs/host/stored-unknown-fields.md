# One call of a host disabled every controller

**Found by** an independent model tester of the access guards.

**Symptom.** After a record with 99 nested unknown groups, every command failed with "etcd key is corrupt".

**Cause.** Requests were stored with their unknown fields, one level deeper than protobuf parses. Their sizes and event times were unchecked too, and outages were timed by a disk id that any server could report.

**Fix.** Every request and reply of a node loses its unknown fields, and requests have size limits (policy/node_claims.h). An event from a later time gets the controller's time. Outages are keyed by server and disk.

**Test.** `test_deeply_nested_unknown_field_is_not_stored` in tests/integration/security/test_node_claims.py, which fails at da9f91e. The two tests after it cover sizes and times.
