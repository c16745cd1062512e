# The test of spaced iterations timed out now and then

**Found by** a model that ran the test suite under TSan.

**Symptom.** `EventLoopTest.SpacesIterationsWhileRequestsAreSlow` did not see 20 consecutive gaps of 5 ms in 60 s.

**Cause.** The test was wrong. It reported a latency of 60 ms, from which the policy subtracts the wait for the batch. A twelfth of the rest is 4.7 ms, which the 2 ms alignment rounds to 4 ms. So the test passed only while late wake-ups lengthened the interval. With a timer slack of 1 ns, three runs took 0.4, 2.1 and 9.6 s.

**Fix.** The test reports 72 ms plus the gap, for which the policy guarantees over 5 ms. It still requires 20 consecutive gaps of 5 ms. Three runs with that slack took 0.24 to 0.26 s.

**Test.** The same test.
