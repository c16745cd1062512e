# Many handovers in both directions between two hosts deadlocked

**Found by** an independent model tester of the clients.

**Symptom.** With 80 handovers in each direction, first writes waited 3.3 to 4.7 s.

**Cause.** Each handover request occupied one of 64 threads until the other host had reported its detach, and that report was queued behind that host's own requests.

**Fix.** Handover requests have their own threads. The same rounds now take 0.3 to 0.5 s.

**Test.** `tests/integration/migration/test_standby.py`: `test_handovers_in_both_directions_do_not_deadlock`.
