# One HTTP request exhausted a daemon's memory

**Found by** an independent model tester of the access guards; the variant with ranges by the model that fixed it.

**Symptom.** An endless header line made a host abort with `std::bad_alloc`. A `Range` header with 2,701 ranges got 2,701 copies of the metrics. A client that sent a byte now and then kept one of the two threads of `/health`.

**Cause.** cpp-httplib 0.11.4 buffers a line of any length, and applies its timeout to each read separately.

**Fix.** The library reads through a stream that ends after 64 KiB, after 2 s, or after the headers. Ranges are ignored. Many slow clients can still delay `/health` by 2 to 3 s for each pair of them.

**Test.** `test_endless_http_header_takes_no_memory`, `test_http_ranges_do_not_multiply_the_response` and `test_slow_http_client_is_disconnected` in tests/integration/security/test_daemon_input.py, which fail at da9f91e.
