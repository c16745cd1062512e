# `volume create --serial` succeeded without the serial

**Found by** an independent model tester.

**Symptom and cause.** A controller of 2.0.1 ignores the field, and the command line did not notice.

**Fix.** It probes the controller's release first, as for `--fencing`, and compares the reply's serial in case another controller has answered.

**Test.** `test_serial_is_refused_by_a_controller_that_would_drop_it`.
