# Cinder's clones inherited another volume's fencing mode

**Found by** an independent model tester, with Debian's Cinder.

**Symptom.** With the image cache, every volume of an image got the mode of the first one, even of another tenant.

**Cause.** The driver sent an empty `fencing`, which means the source's mode in `CloneVolume`.

**Fix.** The driver sets the new field `uses_default_fencing`. Existing volumes keep their mode, since it may have been chosen since.

**Test.** `test_clones_get_the_default_fencing_mode` in `tests/openstack/test_cinder_refusals.py`.
