# The test of forwarded disk completions depended on a race

**Found by** a model that ran the test suite.

**Symptom.** `MovingFileDiskTest.CompletionsFollowTheLoop` failed once: none of 200 writes completed on the loop's own thread.

**Cause.** The test released the loop at random, but the loop follows the leader again at once. A completion on its own thread needed the write to end within that interval.

**Fix.** Every eighth write now pins the loop to its own thread after the submission, and must complete there. The earlier assertions stay.

**Test.** The same test.
