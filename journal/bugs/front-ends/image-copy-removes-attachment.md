# Cinder's image copy removes a recorded attachment

**Found by** an independent model tester, on real processes of release 3.0.0.

**Symptom.** During a reimage, Cinder accepted an attach on the machine of `cinder-volume`. The copy overwrote an acknowledged write of the NBD client, and
then detached the volume although Cinder recorded the attachment.

**Cause.** Cinder allows an attach in the status `downloading`. `attach_volume` adopts the attachment of the copy, and `_attach_locally` checks the recorded
hosts only before the copy.

**Fix.** Open; none has been tried.

**Test.** `test_image_copy_keeps_an_attachment_that_was_recorded_meanwhile`, an expected failure.
