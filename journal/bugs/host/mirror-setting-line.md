# Range errors of the mirror durations named no line

**Found by** an independent model tester of the access guards.

**Symptom.** The error had the file and the key only.

**Cause.** The validation ran after the configuration reader had finished.

**Fix.** The reader gets the invalid key.

**Test.** `test_range_error_of_a_mirror_duration_names_its_line` in tests/integration/security/test_daemon_input.py, which fails at da9f91e.
