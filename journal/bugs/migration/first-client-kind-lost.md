# A restart forgot the kind of a volume's first client

**Found by** an independent model tester of the client guards.

**Symptom.** An absent vhost-user tool was not revoked, and repeated a write over its successor's acknowledged one.

**Cause.** The further lines of the `.clients` file started with `+`, which the extraction of a number consumes as a sign. So the first one was read as an unplugged VM. No release has written such lines.

**Fix.** They start with `#`.

**Test.** `ClientRegistryTest.KindOfTheOnlyClientSurvivesARestart`.
