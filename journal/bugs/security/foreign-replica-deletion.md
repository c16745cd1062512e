# A former owner had another host's replicas deleted

**Found by** an independent model tester of the access guards.

**Symptom.** A host named them as retiring replicas of its own volume, under a higher revision. Both were deleted.

**Cause.** The recovery from the feigned restore adopted the layout, and a server deleted or relabelled any replica id that it was given.

**Fix.** Each creation, label and deletion names the volume, and the server refuses a replica of another one.

**Test.** `test_former_owner_cannot_have_foreign_replicas_deleted` in tests/integration/security/test_node_claims.py, which fails at da9f91e.
