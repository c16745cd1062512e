# One data frame aborted a server

**Found by** an independent model tester of the access guards.

**Symptom.** A `GetProgress` request with infinite rates in `required_capacity` failed an assertion in `Buffer`.

**Cause.** The quotient of the two rates was NaN, which passed `std::clamp` and became an allocation size.

**Fix.** `DecodeThroughput` bounds every rate from a peer, which also covers the load reports that hosts read. The data protocol's fuzzer now sends arbitrary rates.

**Test.** `test_infinite_required_capacity_is_answered` in tests/integration/security/test_daemon_input.py, which fails at da9f91e.
