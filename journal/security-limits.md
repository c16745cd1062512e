# Which security limits stay

The security manual listed several limits. Two were fixed: [revocations after a restore](bugs/security/restore-undoes-revocation.md) and
[threads for a revocation](bugs/security/stolen-certificates-block-revocation.md). The others were examined in the code, and no fix was built.

| Limit | What a fix needs | Result |
| --- | --- | --- |
| etcd accepts a revoked key (K51) | A check by key in etcd. Its CRL [failed](bugs/security/etcd-accepts-revoked-key.md). A proxy before each member, or one etcd user per key, would change every deployment. | Open bug |
| The daemon of `sidewinder-kernel-nbd` is equivalent to root (K54) | A second, privileged service with its own protocol. Dropping the capabilities per thread does not help, since threads share their memory. | Stated limit |
| Without AppArmor, a QEMU opens every volume of its host (K55) | One user per VM. Until then such QEMUs can trace each other, whatever the daemon checks. | Stated limit |
| A daemon in its own PID namespace admits every client (K55) | The client's label. Linux 6.1 gives the daemon process id 0, and has neither `SO_PEERSEC` for AppArmor nor `SO_PEERPIDFD`. Refusing would stop every guest of a daemon in a container. | Open bug: `test_daemon_in_its_own_pid_namespace_checks_permits` |
| A reused process id can admit a client (K55) | `SO_PEERPIDFD`, from Linux 6.5. It also takes a fork, which libvirt's seccomp filter forbids. | Part of that bug, without a test |
| A host can fill half of the event log (K57) | The half is its quota. A smaller one drops the real events of a host with hundreds of volumes, so a fix needs a log per node. | Stated limit |
| A host can test for a disk id (K57) | The answer tells an owner that its replica's disk is gone. The ids are random 64-bit numbers, and knowing one gives no access. | Stated limit |
| No encryption at rest, and no TLS for metrics and the dashboard (K57) | New features | Stated limit |
| TLS secrets are not wiped (K57) | Wiping the record layer's copies would leave those of the key log line, of the stack and of gRPC, and the private key stays in memory anyway. A promise needs an allocator for secrets. | Stated limit |
