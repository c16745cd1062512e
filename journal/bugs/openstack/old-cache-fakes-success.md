# A controller without etcd made the Cinder driver report changes that it never made

**Found by** an independent model tester, with Debian's Cinder.

**Symptom.** A retype to three replicas succeeded and left two. An attach succeeded and attached nothing. A newer volume was `NOT_FOUND`.

**Cause.** `GetVolume` answers from an old cache while etcd is unreachable. The driver ignored `refreshed`, skipped the calls that seemed needless, and stayed with that controller.

**Fix.** An old cache answers `UNAVAILABLE` for a volume or server that it does not know. After an answer that is not `refreshed`, the driver makes a call that reads etcd, which moves it
to a working controller, and asks again. If that answer is not `refreshed` either, it sends every setting, and refuses to confirm an existing attachment.

**Rejected.** A field that makes `GetVolume` require etcd saves a call, but controllers of release 3.0.0 would ignore it.

**Tests.** `test_controller_without_etcd_is_left` and `test_repeated_attach_needs_its_host` in `tests/openstack/test_cinder_refusals.py`.

**Cost.** One more second in calls for a volume whose host is silent.
