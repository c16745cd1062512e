# Every confined QEMU could open every volume's socket

**Found by** a model reviewer of the manual (K37).

**Symptom.** The packaged AppArmor rule has a wildcard for the volume, so a QEMU that its guest has compromised can use the other volumes of its host.

**Cause.** libvirt writes each domain's rules with `virt-aa-helper`. In a dry run of version 9.0, it granted a file disk, but neither the socket of a vhost-user disk nor that of an NBD disk. Without the shared rule, no guest starts.

**Designs that were rejected.** None was built: the test machines' kernel has no AppArmor.

| Design | Defect |
| --- | --- |
| A libvirt hook writes each domain's rules | No hook runs when a disk is hot-plugged, and running domains would lose their access at the next reload of their profile. Both would hang a guest. |
| The daemon admits the first AppArmor label that connects | A compromised QEMU can be the first. |
| The daemon looks for the socket in the client's command line | A process can rewrite it, and a hot-plugged disk is not in it. |

**Fix.** Release 3.0 has [permits](../../guest-confinement.md).

**Test.** `tests/integration/security/test_guest_confinement.py`.
