# A real disk got at most 256 operations at once

**Found by** a model review of the code. Injected latency never meets that limit, and no device with a constant delay was available.

**Symptom.** By calculation, 853 operations per second at 300 ms, which is a quarter of a disk's share of the burst.

**Cause.** Each operation may occupy a kernel worker, so the limit was small and fixed.

**Fix.** The limit rises to 2,048 while operations wait and the device completes them in 20 ms to 1 s. A higher fixed limit was rejected: every frozen disk would take that many workers. Cost: a disk that freezes during such a burst does.

**Test.** `InFlightLimitTest.RisesOnlyWhileItHoldsBackASlowDevice` covers the rule, and nothing covers a real slow device.
