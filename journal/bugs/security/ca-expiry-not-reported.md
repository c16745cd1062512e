# Nothing reported the expiry of the CA

**Found by** an independent model tester of the operator's tools.

**Symptom.** With a CA that expired in two days, `sidewinder_certificate_expiry_time_seconds` showed ten years, so its alert could not fire.

**Cause.** The gauge read only the node's certificate.

**Fix.** It has the earliest expiry in the certificate's chain. Other CAs in `ca_file` do not count. `server ok-to-stop` uses the same time.

**Test.** `test_expiry_metric_includes_the_ca` in tests/integration/operations/test_status.py.
