# Reads waited for seconds after a large discard and a host restart

**Found by** an independent model tester of the core.

**Symptom.** A guest discarded an 8 TiB volume, and the host daemon restarted. With 1,024 reads outstanding, they waited 3 to 7 s, and other volumes of the thread up to 1.5 s.

**Cause.** Each read asked for its unreconciled blocks, and `BlockSet::GetRuns` measured the whole run of several TiB before it clipped it.

**Fix.** The search ends with the requested range. The tester's script then showed 0.25 s. Every other search of a run was already bounded.

**Test.** `BlockSetTest.GetRunsDoesNotMeasureARunBeyondTheRange`.
