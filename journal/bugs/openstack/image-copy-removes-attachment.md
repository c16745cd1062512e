# Cinder's image copy removes a recorded attachment

**Found by** an independent model tester, on real processes of release 3.0.0.

**Symptom.** During a reimage, Cinder accepted an attach on the machine of `cinder-volume`. The copy overwrote an acknowledged write of the NBD client, and
then detached the volume although Cinder recorded the attachment.

**Cause.** Cinder allows an attach in the status `downloading`. `attach_volume` adopts the attachment of the copy, and `_attach_locally` checks the recorded
hosts only before the copy.

**Fix.** `AttachmentGuard` refuses an attach while a copy or a revert runs. The opposite order had the same bug, since the `volume` of a copy can be minutes old. So the copy
reads the attachments from Cinder's database, and also counts those whose connector Cinder has yet to store. An attachment that is only reserved, as in Nova's rebuild, does not count.

The same guard ends two other finds of an independent model tester. A slow attach or detach removed the volume's next attachment; they now share a lock per volume.
A revert detached an attachment that Cinder recorded, so that the instance never started again; it is now refused.

**Tests.** `tests/openstack/test_cinder_image_copy.py`.

**Cost.** One database query per copy or revert. An attach waits for the volume's slow detach. A root volume cannot be reverted by resetting its status.
