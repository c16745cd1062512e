# Hypervisor versions, NBD disconnects and serials

## QEMU 10

A guest never booted on vhost-user. QEMU 10.0.2 from bookworm-backports did not reproduce it; Debian 13's 10.0.13 did. It asks for an
in-flight region for 128 descriptors, and the queue then starts with 256. Printing `queue-size=1024` would not have helped existing
domains. The back end now always allocates for 1,024 descriptors, which is 16 KiB per queue, and derives the layout from the region's size.

No reconnect option works on both 7.2 and 10.2, and the CLI may run on another machine than QEMU, so `--qemu-version` selects it.
`reconnect-ms` is tested on 10.0 and on 11.1 from trixie-backports.

With `CONFIGURE_MEM_SLOTS`, QEMU changes a region by removing and adding it. A request in between would have stopped its queue, so
a stopped queue now retries after each change.

## libvirt 9.0

It rejects or drops `<reconnect>` on an NBD disk. `<qemu:commandline>` could pass the option, but hides the disk from libvirt. The default XML
is now vhost-user, whose only extra requirement is shared guest memory.

## The package under systemd and AppArmor

A Debian 12 virtual machine with libvirt 9.0 and the package ran a nested guest on the printed XML, set up by `docs/deployment.md`. One run each:

| Check | Result |
| --- | --- |
| Shutdown with a guest that ignores the request | systemd stopped the host daemon 0.6 s after `libvirt-guests` had timed out |
| Boot with `virsh autostart` | The guest started and wrote |
| The socket appears 45 s after `virsh start` | The vhost-user guest waited for it, and started |
| An enforcing AppArmor profile, with the package's rule | Guests start, on both front ends |
| The same without the rule | They start too, with no denial |

So this run shows that the rule is harmless, and not that it is needed. Probably kernel 6.1 does not check a connection to a socket's path.

## NBD_CMD_DISC

A client sent 8,200 writes and `NBD_CMD_DISC`, and closed its socket. Commit 4ed11a3 wrote 8,195 of them, and 6,104 with an IOPS limit.
A failed reply closed the connection with unread input, and a volume without a connection cancelled its throttled writes.

Continuing to read at the normal pace would let these writes land after those of a later connection. But after a hangup the remaining
input is at most one socket buffer. The session parses all of it at once, and submits the writes only if it ends with `NBD_CMD_DISC`.

## Serials

Hashing every long name would change `/dev/disk/by-id` in existing guests. So the serial is stored with the volume, and an absent one means
the truncated name. The controller does not know which volumes share a guest, and treats a collision on one host as one in a guest.
