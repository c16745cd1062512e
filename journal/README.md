# Journal

One file per decision: the problem, each option's numbers, and what went wrong. [Bugs](bugs/README.md) have one file each, grouped by component.

## Baseline

The baseline is commit 8876db6, the first on which a Linux guest ran through a freeze and the outage scenarios passed. The
demo and the input checks were first verified on later commits.

| At `baseline`, on a busy machine with disks on tmpfs | Result |
| --- | --- |
| 50 volumes on 10 hosts, 60 s outage: longest wait for freeze; SIGSTOP; SIGKILL; EIO | 648; 572; 909; 405 ms |
| From the server's return until all are healthy | 2.2–3.6 s |
| Create and attach 500 GiB | at most 179 ms |
| Start 20 servers | 1.3 s, 123 MiB |

In the mass freeze, three alternating runs gave `baseline` a longest write of 603, 541 and 563 ms and a longest read of 121, 56 and
80 ms, against 508–512 and 18–20 ms at ce02782. [Data path performance](../docs/data-path-performance.md) also compares with it.

## Protocol

- [The identity of a cluster](cluster-identity.md)
- [Membership with moves and tentative records](membership.md)
- [Declarations of loss and the inconsistent flag](declared-loss.md)
- [Old state files, copies of etcd, and the states of recovery](recovery-states.md)
- [Fences that outlive a rolled-back or frozen disk](fence-generations.md)
- [Repairing a volume whose owner is down](owner-suspension.md)
- [Which witness commits an ejection](ejection-witness.md)
- [Telling a stalled replica from a slow one](stall-detector.md)
- [Accumulating the detector's evidence](detector-evidence.md)
- [Disk progress and probes](disk-probes.md)
- [Detecting a disk that lost acknowledged writes](old-disks.md)
- [Cases that no node can detect](undetectable-cases.md)
- [Ordering resync copies against guest writes](resync-ordering.md)
- [Hedging on nearly idle volumes](idle-hedging.md)
- [Two connections per replica](connections.md)

## Server

- [Store layout: journal or in place](store-layout.md)
- [Group commit, markers, marks and journal space](group-commit.md)
- [Checksums of data and bad blocks](checksums.md)
- [What a mount may decide on](mount-evidence.md)
- [Writing overwrites once](write-once.md)
- [Admitting writes while a checkpoint is slow](store-admission.md)
- [Split blocks, block markers and the pace of checksum passes](split-blocks.md)
- [Disk format 5: block entries, the sweep and the conversion](format-5.md)
- [What limits writes](write-limits.md)
- [Snapshot layers in the store](snapshot-layers.md)
- [Cutting, backfilling and reverting snapshots](snapshot-cuts.md)
- [Snapshot records in the controller](snapshot-records.md)
- [Orders for snapshots](snapshot-orders.md)
- [Which replicas hold a snapshot](snapshot-copy-proof.md)
- [Exporting snapshots and their changes](snapshot-exports.md)
- [Snapshots of several volumes](snapshot-groups.md)
- [Auditing the contents of snapshots](snapshot-audit.md)
- [Spreading clones](clone-spreading.md)
- [Timing each operation through each interface](interface-timing.md)
- [Granularity of the write intent](intent-granularity.md)
- [Metering background traffic](background-limit.md)
- [Resync admission and the resync storm](resync-admission.md)
- [Which repair goes first, and from which source](repair-order.md)
- [A server that returns during its rebuild, and maintenance](server-return.md)
- [Copies on a host's link, and on a disk of unknown bandwidth](host-link-limit.md)
- [Moves and imports at the disk's speed](bulk-copies.md)
- [Outages of name resolution](name-resolution.md)
- [Guest latency during a resync storm](resync-latency.md)
- [Pacing resyncs, guests and long requests](resync-pacing.md)
- [How much work a server keeps at a device](device-window.md)
- [Telling overload from a stall](overload.md)
- [Admitting requests by completions](admission.md)
- [Why a nearly full disk collapses](overload-collapse.md)
- [The saturation grid before the redesign](saturation-baseline.md)
- [Where the time goes in the mass freeze](time-breakdown.md)
- [A design for overload control with half the code](overload-redesign.md)
- [Four rules for ejection](ejection-rules.md)
- [One model of a device, and one fair queue](device-model.md)
- [False ejections and endless resyncs on a saturated shared device](shared-device.md)
- [The base latency under pauses and after an overload](base-latency.md)
- [A resync on a host without CPU time](host-cpu-resync.md)
- [Repairing damaged data](damage-repair.md)
- [Servers remember damage](known-damage.md)
- [Status that tells the truth](status.md)
- [The server's threads](server-threads.md)
- [A server's CPU time and memory in a burst](server-cpu.md)
- [CPU time per request](cpu-per-request.md)

## Host and data path

- [Closing the data path's gaps](data-path.md)
- [The event loop and the real disk](event-loop.md)
- [Fitting the full burst: event batching](event-batching.md)
- [TLS on the data path](tls-data-path.md)
- [The vhost-user-blk back end](vhost-user.md)
- [A proxy keeps each vhost-user connection open](vhost-user-proxy.md)
- [A kernel block device](kernel-nbd.md)
- [Migrating a vhost-user guest without a daemon](migration-without-daemon.md)
- [Hypervisor versions, NBD disconnects and serials](hypervisors.md)
- [Host daemon](host-daemon.md)
- [Live migration](live-migration.md)
- [Which QEMU may open which volume](guest-confinement.md)
- [Drivers for OpenStack](openstack.md)
- [Revoking replaced clients instead of waiting for them](client-fencing.md)
- [Guards that refuse when they cannot check](client-guards.md)

## Control plane

- [The control plane at fleet size](control-plane-scale.md)
- [Placement and repair](repair-planning.md)
- [Automatic moves](automatic-moves.md)
- [Three replicas](three-replicas.md)
- [Quorum mode](quorum-mode.md)
- [Failure domains of hosts, and a lost rack](failure-domains.md)
- [An etcd that goes back in time](etcd-restore.md)
- [Evidence that survives a restore](permanent-evidence.md)
- [Confining hosts to their volumes](access-grants.md)
- [Which security limits stay](security-limits.md)
- [The local cluster](local-cluster.md)

## Testing and measuring

- [Deterministic simulation](simulation.md)
- [The shipped controller in the simulator](simulated-controller.md)
- [One owner for each part of a mirror's state](mirror-state.md)
- [Chaos run on real processes](chaos-run.md)
- [The independent audit](audit.md)
- [Load generator](load-generator.md)
- [Mass freeze and burst: first runs and bottlenecks](scale-benchmarks.md)
- [The restart of a full server](server-restart.md)
- [The restart of a host with 300 volumes](host-restart.md)
- [The fleet on real machines](real-fleet.md)
- [The 2 s at the customer's density](fleet-density.md)
- [Write-back's queue, and a busy volume behind a closed window](write-back-window.md)
- [Status while a controller's knowledge is old](status-uncertainty.md)
- [The measurements of release 3.0.0](release-measurements.md), and [earlier ones](past-measurements.md)
- [Duration of the test suite](test-duration.md)
