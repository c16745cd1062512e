# Which QEMU may open which volume

**Problem.** With the documented libvirt set-up, `socket_group = "kvm"`, every QEMU runs as one user and could open every volume's socket. A tenant who escapes into its QEMU
could read and write the other tenants' disks on that host. The known issue blamed the wildcard in the packaged AppArmor rule, and advised one rule per VM.

## The wrong guess

The first design was a libvirt hook that adds one rule per socket to the domain's profile. A test on Debian 12's kernel (6.1, in a VM) ended it before it was built:

| A process whose enforcing profile allows nothing below `/run` | Result |
| --- | --- |
| `open` of a file in `/run` | `EACCES` |
| `connect` to a Unix socket in `/run` | **succeeds** |
| `SO_PEERSEC` on the accepted connection | `ENOPROTOOPT` |
| Another user reads its `/proc/PID/attr/current` | `t (enforce)` |

Upstream AppArmor mediates Unix sockets only from Linux 6.17. So on Debian 12 the packaged rule had no effect, and neither had the advice. The rule stays for kernels that mediate.

## Options

| Option | Why not |
| --- | --- |
| One AppArmor rule per VM | Not enforced, as above |
| Secret socket names in a directory that cannot be listed | libvirt's profile lets a QEMU read every process's command line, which names its sockets |
| The first label that connects owns the volume | Another tenant can connect between the attach and the VM's start |
| Hide the other sockets in QEMU's mount namespace | Each daemon creates new sockets, so a bind mount of one goes stale |
| `volume attach --guest UUID` | Every script would have to change, and the VM may not exist yet at the attach |
| The daemon asks libvirt | libvirt lists a hot-plugged disk only after QEMU's handshake, which would wait for that answer |
| **A hook stores permits, and the daemon checks the client's label** | Chosen |

Its cost: libvirt calls no hook at a hot plug or unplug. So a hot plug needs `sidewinder-guest-access allow` first. An unplugged volume's permit stays until the domain stops
or the volume is given to another domain, which is the moment at which it would expose another tenant's writes. A refused client is closed before it is recorded, so it can neither revoke a VM nor occupy a connection.

## What was checked

With Debian 12's kernel, AppArmor and libvirt 9.0 in a VM, once: a start, a hot plug without a permit (`device_add` fails at once, and the daemon logs the remedy) and with one, `refresh`, a restart of libvirtd,
a managed save and restore of a domain with a hot-plugged disk, and a destroy. Each left exactly the expected permits. A migration was not run; it calls the same `prepare` hook.
`test_guest_confinement.py` checks both sockets with a substituted `/proc/PID/attr`, since a test machine's kernel may lack AppArmor.

## A connection outlived its permit

An independent model tester showed that permits were checked only at a connect. A QEMU that kept its connection after an unplug stayed connected when another domain got the volume, and could read that tenant's writes.
The daemon now remembers the permit of each admitted process, and before any session starts, closes the connections of those whose permit is gone. That needs no timer or watch, since the next tenant must connect before it writes.

## Limits

- Without AppArmor, libvirt's QEMUs can trace each other, so there is no isolation to keep.
- A daemon in its own PID namespace cannot see its clients' labels.
- The label is read by process id. A client that has exited is refused, but if its id were reused by an unconfined process before the accept, a child that holds its socket would be admitted. libvirt's seccomp filter forbids QEMU to fork.
