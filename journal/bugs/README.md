# Bugs

Each file covers one bug: its finder, symptom, cause, fix and test. [Known issues](../../README.md#known-issues) lists those that are open.

## Overload and ejection

- [An attach ejected a healthy replica whose open took several steps (partly open)](overload/attach-ejects-slow-open.md)
- [Pipelined block status requests stalled other volumes](overload/block-status-starves-disk-thread.md)
- [Resyncs that waited for unverifiable sectors blocked the others of their disk](overload/blocked-resync-holds-admission.md)
- [A disk file that waited for its busy file system was ejected](overload/busy-file-system-stalls-a-disk.md)
- [A huge required capacity made a server flood its own disk](overload/capacity-probe-queue.md)
- [Scattered writes collapsed in a burst](overload/checksum-checkpoint-stalls-writes.md)
- [A step to a long constant latency was taken for a queue for good](overload/constant-latency-collapse.md)
- [Deep reads waited 15 s for a frozen disk](overload/deep-reads-wait-for-frozen-disk.md)
- [A paused replica was ejected in favour of one that failed writes (partly open)](overload/failing-replica-outlasts-peer.md)
- [A latency that rose gradually, or after an overload, was taken for a queue](overload/gradual-latency-collapse.md)
- [A hole punch could stall a slow disk](overload/hole-punch-stalls-slow-disk.md)
- [After an idle resync and a power loss, an attach distrusted the source](overload/idle-resync-outranks-source.md)
- [A real disk got at most 256 operations at once](overload/in-flight-limit-of-a-file.md)
- [Guests wait for seconds under 15% packet loss on both paths (open)](overload/loss-on-both-paths.md)
- [Disks that shared a very low limit were ejected when the overload started](overload/many-disks-share-a-low-limit.md)
- [A server with half of its peer's CPU time lost all 45 replicas](overload/missing-report-counts-as-no-capacity.md)
- [Replicas on an overloaded file system were ejected for equally slow peers](overload/overloaded-file-system-ejects.md)
- [A write that was held for a resync's target waited over 2 s beside a source with a long tail](overload/pacer-hold-beside-long-tail.md)
- [A burst with random latencies of 100 to 250 ms ejected every replica of a disk](overload/random-latency-collapse.md)
- [Remounts used up a server's background budget](overload/remount-leaks-background-budget.md)
- [Repairs and `scrub --keep` bypassed the 20% limit](overload/repairs-exceed-background-limit.md)
- [A drain of many detached volumes overloaded their repair host](overload/repairs-overload-host.md)
- [A resync took all of a disk that was slower than at its formatting](overload/resync-exceeds-limit-of-slower-disk.md)
- [A resync took all of a large disk's bandwidth](overload/resync-overhead.md)
- [Pacing held writes too long, or too briefly for a resync to end](overload/resync-pacing-bounds.md)
- [A healthy replica was ejected after 871 ms, for a request that was already late](overload/short-timeout-after-attach.md)
- [One silent connection to the healthy replica blocked the ejection of a frozen one](overload/silent-connection.md)
- [After a host restart, a replica that goes silent beside a slow survivor costs 2.8 s (open)](overload/silent-replica-beside-slow-survivor.md)
- [A slow disk's saturation went unnoticed for up to a minute](overload/slow-disk-saturation-unnoticed.md)
- [A server whose 24 disks were all slow was never ejected](overload/slow-server-with-many-disks.md)
- [Two equally starved servers had their replicas ejected](overload/starved-servers-eject.md)

## Mirror, resync and damage repair

- [A detach before the attach had committed left a clean volume unclean](mirror/abandoned-attach-leaves-volume-unclean.md)
- [The host crashed when it cancelled a deferred read](mirror/cancelled-early-read-crash.md)
- [Copies of one version of a reported mismatch are served (partly open)](mirror/copies-of-a-mismatch-served.md)
- [A damaged sector stayed unreadable although a restarted peer had it](mirror/damage-beside-restarted-peer.md)
- [Damage beyond the end of a volume stayed unreadable](mirror/damage-beyond-volume-end.md)
- [A rebuild past a damaged sector could stop for good](mirror/deferred-target-read-never-resumed.md)
- [A sector stayed on one replica after its read error had ended](mirror/ended-read-error-not-repaired.md)
- [Damaged data of disk format 1 was returned beside an intact peer](mirror/format-1-data-unverified.md)
- [A second failure during the merge after a power loss lost an acknowledged write](mirror/interrupted-merge-loses-write.md)
- [An isolated host acknowledges writes after its server was declared lost (a limit)](mirror/isolated-host-acknowledges-writes.md)
- [Opening degraded volumes with a large intent blocked the disk's thread](mirror/large-intent-blocks-open.md)
- [The merge after a power loss repeated a discard that a resync had undone](mirror/merge-repeats-undone-discard.md)
- [The controller's old mark flagged a last copy that had every write](mirror/old-mark-flags-last-copy.md)
- [An old state file hides an old disk beside a healthy peer (open)](mirror/old-state-file-hides-old-disk.md)
- [An outdated checksum proved the stale sector of a retiring replica](mirror/outdated-checksum-after-intent-clear.md)
- [Overlapping writes and reads blocked a host's thread during a freeze](mirror/overlapping-requests-block-host.md)
- [An acknowledged overwrite of a mismatch is unreadable after a restart of the host](mirror/overwritten-mismatch-fails-reads.md)
- [In quorum mode, a returning host made a frozen replica the only one](mirror/quorum-ejection-reports-frozen-survivor.md)
- [On full disks, a read of shared data waits for space](mirror/read-of-shared-data-needs-space.md)
- [After a host restart, a read-only last copy served no read](mirror/read-only-last-copy-blocks-reads.md)
- [A read waited over 2 s beside a healthy replica that had its data](mirror/read-waits-for-repair.md)
- [An old copy of a disk was served after the loss of the host](mirror/recent-disk-copy-served.md)
- [On full disks, a refused write to shared data blocks a resync](mirror/refused-write-blocks-resync.md)
- [A finished rejoin waited for its dead source](mirror/rejoin-waits-for-dead-source.md)
- [A repair of the padding after a volume's end stopped the volume](mirror/repair-beyond-volume-refused.md)
- [A reported mismatch was served from one replica (partly open)](mirror/reported-mismatch-served.md)
- [A resync filled its target before it reached the discards](mirror/resync-never-applies-discard.md)
- [A resync put the source's damage over the only intact copy of a sector](mirror/resync-overwrites-intact-sector.md)
- [A resync still made an intact sector of zeroes unreadable](mirror/resync-overwrites-zero-sector.md)
- [A resync started without a source](mirror/resync-starts-without-source.md)
- [A write to an adjacent sector hid a mismatch from the scrub](mirror/scrub-accepts-raced-mismatch.md)
- [The intent by sector blocked the threads of disks and hosts](mirror/sector-intent-blocks-threads.md)
- [A scrub or move of a sparse volume blocked its host's thread for 10 s](mirror/sparse-comparison-blocks-host.md)
- [After a transient error, a request waited for the stalled peer](mirror/transient-error-waits-for-peer.md)
- [An attach misjudged whether its marks could clear an unreadable journal block](mirror/unreadable-block-and-old-marks.md)
- [A stale sector rejoined because neither replica could read it](mirror/unreadable-sector-compares-equal.md)
- [A freeze ejected the only readable replica](mirror/unreadable-survivor.md)
- [After a power loss, the merge of journaled writes delayed the attach](mirror/write-merge-delays-attach.md)

## Store and disks

- [One bad range could destroy both copies of the version table](store/adjacent-version-tables.md)
- [A disk with two bad slots of the remap table never mounted](store/bad-remap-slots-prevent-mount.md)
- [One unreadable block restarted the check of a new disk for ever](store/blank-check-restarts.md)
- [A checkpoint dropped a partial write to unreadable data of format 1](store/checkpoint-drops-retained-write.md)
- [A connection to a disk that is being closed crashed its server](store/closed-disk-connection-crash.md)
- [The first heartbeat crashed a server whose disk had disappeared](store/closed-disk-mark-crash.md)
- [One flipped bit in the superblock made a disk unmountable](store/corrupt-superblock.md)
- [A disk whose descriptor failed for good was not reopened](store/dead-descriptor-not-reopened.md)
- [A deleted disk file counted as a healthy copy](store/deleted-disk-counts-as-copy.md)
- [The documented `raw` node dropped a guest's discards](store/documented-raw-node-drops-discards.md)
- [A failed flush inside a durable write lost acknowledged writes](store/failed-durable-write-drops-cache.md)
- [One failed write blocked the reads of its whole extent](store/failed-relocation-blocks-reads.md)
- [A disk with foreign data was formatted if its first MiB was zero](store/foreign-data-formatted.md)
- [On a full disk, one write blocked the overwrites of all volumes](store/full-disk-blocks-overwrites.md)
- [A write to a full disk beside a dead peer still waited after space was freed](store/full-disk-write-not-retried.md)
- [A server did not mount its disk on a full file system](store/full-file-system-prevents-mount.md)
- [One bad block on a full file system used up all spare blocks](store/full-file-system-uses-spare-blocks.md)
- [One disk that hung in its mount blocked resizes and rebuilds on its server's other disks](store/hung-mount-blocks-labels.md)
- [A disk that mounted late at another index lost its replicas](store/late-mount-looks-missing.md)
- [A late write error hides the loss of the device's cache](store/late-write-error-hides-cache-loss.md)
- [The loss of both copies of a log block flags every replica of the disk (open)](store/lost-log-block-flags-disk.md)
- [Old data was read after a disk lost the writes of a sector and its checksum](store/lost-sector-and-checksum-writes.md)
- [An attach dropped an acknowledged write that the peer had](store/lost-write-beside-journal-hole.md)
- [An old copy of a disk was served after 64 mounts](store/many-mounts-hide-old-copy.md)
- [A misdirected checksum page with partly marked blocks zeroed saved data](store/misdirected-partly-marked-page.md)
- [An outdated checkpoint exposed another volume's data](store/outdated-checkpoint.md)
- [A snapshot of a running disk can lack an overtaken write (open)](store/overtaken-write-in-disk-snapshot.md)
- [A mount forgot the page versions that the table had no room for](store/page-versions-without-room.md)
- [The store did not report the sectors that it poisoned](store/poison-not-reported.md)
- [A read after a host crash needed space](store/read-allocates-space.md)
- [A sector write during a read error destroyed the rest of its block](store/read-error-overwrites-adjacent-sectors.md)
- [A transient read error destroyed the data of a checksum page](store/read-error-overwrites-checksum-page.md)
- [A read after a host restart, or a resync, freed written zeroes](store/read-frees-written-zeroes.md)
- [Reads waited for seconds after a large discard and a host restart](store/read-measures-discarded-run.md)
- [A last copy on a read-only disk was out of reach after a remount](store/read-only-disk-unmountable.md)
- [A read-only mount made an intact last copy count as rolled back](store/read-only-mount-mark.md)
- [A restart abandoned the trimming of freed extents](store/restart-abandons-trim.md)
- [Old data was read after a disk reverted a sector and its checksum page](store/reverted-checksum-page.md)
- [A scrub passed although a stored checksum was damaged](store/scrub-misses-cached-checksum.md)
- [Small discards freed no space on large disks](store/small-discards-free-nothing.md)
- [A stalled read made a write fail with `ENOSPC`](store/stalled-read-causes-enospc.md)
- [A mount did not notice that old journal records were destroyed](store/stored-mark-not-retried.md)
- [Two wrong sectors damage their whole block (open)](store/two-wrong-sectors-damage-block.md)
- [A crash during a checkpoint hid a lost write of the extent table](store/unfinished-checkpoint-hides-lost-write.md)
- [A mount loaded the log block of an unfinished checkpoint](store/unfinished-checkpoint-log-block.md)
- [A read error of one checkpoint slot poisoned intact sectors](store/unreadable-checkpoint-slot.md)
- [A disk that was briefly unreadable during a mount was never tried again](store/unreadable-disk-counts-as-corrupt.md)
- [One unreadable journal block flagged every replica of a disk](store/unreadable-journal-block-at-mount.md)
- [A read error of a marker discarded its journal segment](store/unreadable-marker.md)
- [Many unreadable checksum pages stopped a disk's writes and mounts](store/unreadable-pages-stop-writes.md)
- [An unreadable probe block kept a disk from mounting](store/unreadable-probe-block.md)
- [A read error of the remap table lost a write twice](store/unreadable-remap-table.md)
- [A checksum page without a version could zero saved data](store/unversioned-page-trusted.md)
- [The upgrade took the checksum area from provisioned space](store/upgrade-takes-provisioned-space.md)
- [A write waited for ever when one file system held both replicas and filled](store/write-waits-on-shared-full-file-system.md)

## Host daemon

- [A new attachment could overlap the destruction of the previous one](host/attach-overlaps-destruction.md)
- [A client's memory lock stalled the host's other volumes](host/command-line-stalls-data-thread.md)
- [A crash in `std::thread::detach`, and a relay that starved itself](host/detach-crash.md)
- [Servers with frozen disks forgot a detach when they restarted](host/detach-lost-in-restart.md)
- [A handover waited for a stopped server after the source's daemon restarted](host/detach-record-lost-at-restart.md)
- [A host that was downgraded to 4ed11a3 served no volume](host/downgraded-host-refused.md)
- [A downgraded host served an export as a writable volume](host/downgraded-host-serves-writable-export.md)
- [A host kept a deleted volume for good](host/host-keeps-deleted-volume.md)
- [A host restart hid damage, and the only intact copy was deleted](host/host-restart-forgets-damage.md)
- [With 300 volumes on a host, a daemon restart cost NBD guests 3 to 7 s](host/many-volumes-delay-sockets.md)
- [Range errors of the mirror durations named no line](host/mirror-setting-line.md)
- [An upgraded host trusted a copy of an old state file](host/old-state-file-copy.md)
- [One call of a host disabled every controller](host/stored-unknown-fields.md)

## NBD, vhost-user and QEMU

- [A VM that reconnected wrote under a device's page cache](front-ends/absent-vm-writes-under-device.md)
- [A detach missed a device's mounts and writers](front-ends/detach-misses-device-users.md)
- [A mounted device keeps working after another program has disconnected it](front-ends/disconnected-device-reconnects.md)
- [A detach drops the writes of a half-closed connection](front-ends/half-closed-connection-loses-writes.md)
- [A large NBD request starved among busy connections](front-ends/large-nbd-request-starves.md)
- [A UEFI guest could not load a boot image over 32 MiB from a vhost-user disk](front-ends/large-vhost-request-fails.md)
- [libblkio got EIO for a discard over 1 GiB](front-ends/libblkio-large-discard.md)
- [A disk that libvirt 9.0 hot-plugs never reconnects (open)](front-ends/libvirt-hot-plug.md)
- [A daemon restart at the end of a live save undid reads in the restored VM](front-ends/live-save-loses-dirty-log.md)
- [The unread writes of a closed connection overwrite a later connection's](front-ends/paused-connection-closes-unseen.md)
- [A paused vhost-user guest missed a resize if it resumed in another QEMU](front-ends/paused-guest-misses-resize.md)
- [QEMU 11.1 crashes when it saves a paused VM whose vhost-user disk is disconnected](front-ends/qemu-11-crashes-disconnected.md)
- [A daemon restart while a vhost-user device was stopped hung the disk with QEMU 7.2](front-ends/qemu-loses-stopped-connection.md)
- [The daemon keeps an unplugged DIMM's memory](front-ends/removed-dimm-stays-mapped.md)
- [A re-plugged vhost-user disk used a memory module that had been removed](front-ends/replugged-disk-uses-removed-memory.md)
- [A resize failed the requests of a block device (partly open)](front-ends/resize-fails-limited-device.md)
- [A responsive NBD client is closed as stalled](front-ends/responsive-client-closed-as-stalled.md)
- [A daemon restart during a vhost-user migration undid reads in guest memory](front-ends/restart-loses-dirty-log.md)
- [A vhost-user guest that was saved during a resize keeps the old size (open for QEMU 7.2)](front-ends/saved-guest-misses-resize.md)
- [A slow NBD backup delayed a guest's large write by 9 s](front-ends/slow-backup-delays-guest.md)
- [An NBD client that stopped reading hung the guest's disk](front-ends/stalled-nbd-client-blocks-guest.md)
- [A superseded block device failed all writes permanently](front-ends/superseded-device-fails-forever.md)
- [A host daemon's restart took longer with the guest memory that it had touched](front-ends/touched-memory-delays-restart.md)

## Live migration and client fencing

- [A terminated destination overwrote a source that the rules had disqualified](migration/destination-overwrites-disqualified-source.md)
- [A restart of the destination's daemon before the handover hung the guest](migration/destination-restart-hangs-guest.md)
- [A detach dropped throttled writes that preceded NBD_CMD_DISC](migration/detach-drops-final-writes.md)
- [After a detach of both hosts, the stopped source of a migration overwrote newer data](migration/detach-forgets-outdated-client.md)
- [The write of a destination QEMU that had exited overwrote newer data](migration/exited-destination-write.md)
- [A closed NBD connection's write landed after a later vhost-user write](migration/final-nbd-write-after-vhost-user.md)
- [Writes before NBD_CMD_DISC were dropped at SIGTERM, or by a detach during a stall](migration/final-writes-dropped-at-stop.md)
- [A restart forgot the kind of a volume's first client](migration/first-client-kind-lost.md)
- [Forwarded reads accumulated on a stalled owner](migration/forwarded-reads-accumulate.md)
- [A handover revokes an idle VM although no other client has connected](migration/handover-revokes-idle-vm.md)
- [A handover to a stopped standby hung the running guest](migration/handover-to-stopped-standby.md)
- [The first write after a handover took three disk operations](migration/handover-waits-for-three-operations.md)
- [A handover waited for an owner that could not serve](migration/handover-waits-for-useless-owner.md)
- [A replaced VM wrote if the daemon could not see its process](migration/hidden-client-writes.md)
- [A destination that reached no server took the volume and kept it](migration/isolated-destination-keeps-volume.md)
- [The runbook's list of a lost host included guests that run elsewhere](migration/lost-host-list-includes-standbys.md)
- [Many simultaneous handovers slowed each other to 3 to 6 s](migration/many-handovers-congest-hosts.md)
- [A restart of the destination's daemon before a migration holds the migrated requests](migration/migrated-request-held-after-restart.md)
- [A VM that had once migrated could plug a volume that the other host's VM used](migration/migrated-vm-plugs-used-volume.md)
- [Records of an earlier migration could block or fail the next one](migration/migration-state-outlives-peer.md)
- [The only VM was refused, with health ok](migration/only-vm-refused.md)
- [Many handovers in both directions between two hosts deadlocked](migration/opposite-handovers-deadlock.md)
- [A migrated VM hung if its daemon was down while the source was detached](migration/outage-during-source-detach-hangs.md)
- [A standby's final request erases later writes of the owner](migration/overwritten-ranges-truncated.md)
- [The destination QEMU exited when a guest was paused during a daemon's restart](migration/paused-guest-migration-fails.md)
- [A VM that arrived paused blocks at its resume without a standby](migration/proxy-misses-standby-removal.md)
- [A read was held for a write that it had not seen](migration/read-held-for-unseen-write.md)
- [A vhost-user destination that was detached and attached again ran without its disk](migration/reattached-destination.md)
- [A client that had closed its connection was refused later](migration/reconnected-client-refused.md)
- [A destination that named its socket by a relative link was refused](migration/relative-link-refuses-destination.md)
- [A terminated client that did not count as a VM overwrote its successor (partly open)](migration/replaced-tool-overwrites-successor.md)
- [A replaced VM reconnected beside the destination of its successor](migration/replaced-vm-returns-beside-destination.md)
- [A replaced VM wrote again when the volume returned to its host](migration/replaced-vm-writes.md)
- [A paused VM that its host had revoked kept a new VM from the disk](migration/revoked-vm-keeps-disk.md)
- [A second VM started beside an absent VM or a silent host](migration/second-vm-beside-absent-one.md)
- [A silent standby delays a restart of the owner's daemon](migration/silent-standby-delays-restart.md)
- [Two VMs that connected to both hosts at once were both admitted](migration/simultaneous-vms-both-admitted.md)
- [One stalled owner delayed reads through a healthy one](migration/stalled-owner-delays-standbys.md)
- [A standby kept exporting a deleted volume](migration/standby-exports-deleted-volume.md)
- [A write before NBD_CMD_DISC on the standby overwrote a later connection's write](migration/standby-final-write-lands-late.md)
- [A standby never learned its owner's new address](migration/standby-keeps-owner-address.md)
- [A standby that missed a resize shrank the guest's disk](migration/standby-misses-resize.md)
- [A standby that was cut off from the owner held a read for 10 s](migration/standby-read-waits-in-partition.md)
- [A standby forwarded only 8 reads at a time](migration/standby-serializes-reads.md)
- [Status hid a standby's refusals and waits, and an idle NBD guest](migration/standby-status-hidden.md)
- [A stopped QEMU without an in-flight region replayed an old write](migration/stopped-qemu-replays-write.md)
- [The write of a destination QEMU that got SIGTERM overwrote newer data](migration/terminated-destination-write.md)
- [A terminated NBD VM overwrote its successor on the same host](migration/terminated-vm-overwrites-successor.md)
- [Throttled writes of a terminated destination overwrote newer data](migration/throttled-destination-write.md)
- [A hot-plugged vhost-user disk of a replaced VM writes after an upgrade from before 2.0.1 (open)](migration/unrecorded-hot-plug-writes.md)
- [A VM that was replaced under a release before 2.0.1 wrote after the upgrade](migration/vm-of-unrecording-release-writes.md)

## Control plane

- [A server whose clock was set back was ignored for up to 30 s](control-plane/clock-step-ignores-heartbeats.md)
- [A controller without etcd kept its hosts](control-plane/controller-without-etcd-keeps-hosts.md)
- [A detach took a silent host for an unused one](control-plane/detach-passes-silent-host.md)
- [An interrupted creation or move left its replicas](control-plane/interrupted-creation-leaks-replicas.md)
- [A delayed attempt of a finished command undid a later one](control-plane/late-admin-calls.md)
- [A late write left a presence key wrong for good](control-plane/late-write-of-presence-key.md)
- [A leader that reached no node stopped all repairs](control-plane/leader-without-nodes-stops-repairs.md)
- [`volume create --serial` succeeded without the serial](control-plane/old-controller-drops-serial.md)
- [One paused controller or etcd member delayed a guest by over 2 s](control-plane/paused-control-node-delays-guest.md)
- [A controller counted its own pause against its nodes](control-plane/paused-controller-expires-nodes.md)
- [A refused attach took effect](control-plane/refused-attach-takes-effect.md)
- [A refused command gave up the awaited owner](control-plane/refused-takeover-abandons-owner.md)
- [A resize ignored a retiring replica's space](control-plane/resize-ignores-retiring-replica.md)
- [A resize succeeded while the host daemon was down](control-plane/resize-misses-stopped-host.md)
- [A resumed controller detached a running guest](control-plane/resumed-controller-detaches-guest.md)
- [A controller that returned with release 2.0.1 destroyed snapshots](control-plane/returning-old-controller.md)
- [A takeover failed with "not fenced" although no other host could write](control-plane/takeover-by-own-host-fails.md)
- [A takeover that waited exited with 0](control-plane/waiting-takeover-succeeds.md)

## Placement and repair

- [A cancelled move left both replicas in one failure domain](repair/cancelled-move-ignores-failure-domain.md)
- [One dead host stopped the scheduled scrubs of other volumes](repair/dead-host-blocks-scrubs.md)
- [A declaration of loss applied to volumes that it never listed](repair/declaration-covers-unlisted-volumes.md)
- [`declare-lost` counted a replica on a failed disk as the survivor](repair/declare-lost-failed-peer.md)
- [`declare-lost` saw no risk in the only copy of a sector](repair/declare-lost-ignores-unreadable-sectors.md)
- [`declare-lost` counted a replica on the lost server as the survivor](repair/declare-lost-same-server.md)
- [A detach of the source during the handover disconnected the destination](repair/detach-removes-new-owner.md)
- [A drain deleted the second copy after a 1 s freeze](repair/drain-deletes-ejected-replica.md)
- [A drain filled its target disk](repair/drain-fills-target.md)
- [`drain --wait` reported an unmounted disk as drained](repair/drain-of-unmounted-disk.md)
- [A second start of a controller left no leader](repair/duplicate-controller-removes-leader.md)
- [A move off full disks did not end while the guest got ENOSPC](repair/enospc-prevents-move.md)
- [A failed revert locked its volume permanently](repair/failed-revert-locks-volume.md)
- [A move during a scrub mismatch deleted the correct copy](repair/move-during-mismatch.md)
- [A move whose target was lost stayed degraded](repair/move-with-lost-target-stays-degraded.md)
- [Placement did not round sizes up to extents](repair/placement-ignores-extent-size.md)
- [Placement ignored replicas outside layouts](repair/placement-ignores-kept-replicas.md)
- [A steady rebuild of over 30 s counted as stuck](repair/progressing-rebuild-stuck.md)
- [`provision --resume` refused a volume after a drain](repair/provision-resume-after-move.md)
- [A read-only last copy was never rebuilt if its peer died without an ejection (partly open)](repair/read-only-last-copy-beside-dead-member.md)
- [A rebalance ignored a retiring replica's space](repair/rebalance-ignores-retiring-replica.md)
- [A rebuild kept a transient read error, and ok-to-stop relied on the new replica](repair/rebuild-keeps-transient-read-errors.md)
- [A rebuild waited for a dead replica to supply an unreadable block](repair/rebuild-waits-for-dead-source.md)
- [`server remove` ignored kept lost replicas](repair/remove-ignores-lost-replica.md)
- [A repair attachment left a clean volume unclean](repair/repair-leaves-volume-unclean.md)
- [A repair stayed on a host that reached no server](repair/repair-stays-on-isolated-host.md)
- [A replacement with a lost server's name was never used](repair/replacement-server-stays-lost.md)
- [A replaced replica was deleted on outdated evidence](repair/replica-deleted-by-outdated-evidence.md)
- [A resize failed beside another change of the layout](repair/resize-fails-beside-layout-change.md)
- [A restarted host waited for a replica that etcd had just dropped](repair/restart-awaits-removed-replica.md)
- [The revert of a volume with a mismatch left later data on one replica](repair/revert-ignores-mismatch.md)
- [A VM from before a revert wrote into the reverted volume](repair/revert-keeps-clients.md)
- [A revert that ended between two calls started again](repair/revert-repeats-its-copy.md)
- [A finished revert waited for the label of a dead server](repair/revert-waits-for-dead-server.md)
- [A revert could wait permanently for a lost server or a read-only disk](repair/revert-waits-without-an-end.md)
- [A salvage copied the wrong replica](repair/salvage-chooses-wrong-source.md)
- [A salvage or a move ignored `overcommit_ratio`](repair/salvage-exceeds-overcommit.md)
- [A salvage copied the older of two stale replicas](repair/salvage-older-replica.md)
- [A salvage made a transient read error permanent](repair/salvage-poisons-transient-read-errors.md)
- [A salvage refused the only replica left](repair/salvage-refuses-half-rebuilt.md)
- [`declare-lost` and `volume salvage` pointed to each other](repair/salvage-refuses-half-resynced.md)
- [A salvaged volume was not recovered](repair/salvaged-volume-not-recovered.md)
- [`scrub --keep` cleared a mismatch without the replica that differed](repair/scrub-keep-skips-stale-replica.md)
- [One unreadable block in the intent failed every snapshot, and hung a revert](repair/unreadable-block-blocks-snapshots.md)
- [A dead server that a restored etcd lacked was never rebuilt](repair/unregistered-server-not-rebuilt.md)
- [A revert that 3.0.0 had started revoked no client](repair/upgraded-revert-keeps-clients.md)

## Snapshots and clones

- [One start without the right disk cost a snapshot its only copy](snapshots/absent-disk-loses-only-copy.md)
- [A backfill inherited an unreadable sector, and the intact copy was deleted](snapshots/backfill-inherits-unreadable-sector.md)
- [A clone lost a sector that its snapshot's other copy had](snapshots/clone-keeps-damaged-sector.md)
- [A delayed attempt created a group after its command had failed](snapshots/delayed-group-after-refusal.md)
- [After a restore of etcd, a plain `volume delete` deleted a volume with snapshots](snapshots/delete-after-restore-ignores-snapshots.md)
- [A snapshot that was deleted after a restore of etcd returned](snapshots/deleted-snapshot-returns-after-restore.md)
- [Deleted snapshots and members of failed groups were listed again](snapshots/ended-request-was-adopted.md)
- [An export and a deletion both succeeded](snapshots/export-raced-with-deletion.md)
- [A missing replica counted as a snapshot's copy](snapshots/missing-replica-counts-as-copy.md)
- [A snapshot's only copy outside the layout was never copied](snapshots/only-copy-outside-the-layout.md)
- [`volume provision` created volumes before it refused a reserved name](snapshots/provision-reserved-name.md)
- [A transient read error became permanent in a new copy](snapshots/read-error-poisons-new-copy.md)
- [A snapshot's only copy on a read-only disk was never copied](snapshots/read-only-disk-sends-no-snapshot.md)
- [Damage that a guest's read had found stayed in the snapshot](snapshots/read-repair-leaves-snapshot-damaged.md)
- [A read repair ejected the intact replica on a full disk](snapshots/repair-ejects-replica-on-full-disk.md)
- [`declare-restore` brought back snapshots from a lost replica](snapshots/restore-adopted-from-lost-replica.md)
- [A restore of etcd deleted a confirmed snapshot of a group](snapshots/restore-deleted-group-member.md)
- [After a restore of etcd, a rebuild deleted a snapshot's only copy](snapshots/restore-deletes-only-copy.md)
- [After a restore of etcd, a clone's last replica was deleted](snapshots/restore-deletes-unlabelled-clone.md)
- [A restore of etcd left a deleted snapshot listed without a copy](snapshots/restore-listed-deleted-snapshot.md)
- [A restore of etcd listed the snapshots of a failed group](snapshots/restore-listed-failed-group.md)
- [Two simulator checks of snapshots could not fail where it mattered](snapshots/simulator-checks-could-not-fail.md)
- [One unreadable sector hid all further damage](snapshots/unreadable-sector-hides-damage.md)

## Restore of etcd

- [A running controller mixed two histories of etcd](etcd-restore/controller-mixes-histories.md)
- [A creation just after an undeclared restore reused a lost name](etcd-restore/creation-reuses-lost-name.md)
- [One dead disk kept a volume unverified for ever](etcd-restore/dead-disk-blocks-verification.md)
- [After a restore, declare-lost denied the risk to a volume that etcd lacked](etcd-restore/declare-lost-ignores-unsearched-server.md)
- [`declare-restore` wrote despite an unknown format version](etcd-restore/declare-restore-ignores-format.md)
- [A restore loses the resize of a degraded volume whose last server is lost (a limit)](etcd-restore/degraded-resize-is-lost.md)
- [A late etcd transaction brought a deleted volume back](etcd-restore/deleted-volume-returns-after-late-commit.md)
- [Deleted volumes returned after a restore](etcd-restore/deleted-volume-returns.md)
- [A deleted volume took its successor's name](etcd-restore/deleted-volume-takes-name.md)
- [An ejected, empty replica became the volume after a restore](etcd-restore/empty-replica-serves-after-restore.md)
- [An undeclared copy of etcd attached a stale replica](etcd-restore/etcd-copy-attaches-stale-replica.md)
- [A copy of etcd from during a scrub attached a stale replica](etcd-restore/etcd-copy-during-repair.md)
- [A failed creation took a volume's name](etcd-restore/failed-creation-takes-name.md)
- [`events --follow` missed the events after a restore of etcd](etcd-restore/follow-misses-events-after-restore.md)
- [An export that a restore of etcd brought back kept its space for ever](etcd-restore/hidden-export-keeps-space.md)
- [Any host could feign a restore, or displace the event log](etcd-restore/host-feigns-restore.md)
- [A former owner kept access to a kept lost replica](etcd-restore/kept-replica-former-owner.md)
- [A restore fenced the guest of a host that registered late](etcd-restore/late-host-fenced-after-restore.md)
- [A late label repeated a finished revert, or dropped a running one](etcd-restore/late-label-repeats-revert.md)
- [A restore turned a lost replica into an orphan](etcd-restore/late-lost-replica-orphaned.md)
- [A late node caused a second restore](etcd-restore/late-node-repeats-restore.md)
- [A server that returned after a recovery brought back deleted and superseded replicas](etcd-restore/late-server-leftovers.md)
- [Volumes of servers that registered late were never recovered](etcd-restore/late-servers-not-searched.md)
- [A moved volume waited for its deleted replica](etcd-restore/moved-volume-waits-after-restore.md)
- [A replaced read-only last copy served old data after a restore](etcd-restore/read-only-copy-serves-after-restore.md)
- [A recovery erased a volume whose disk was briefly unmounted](etcd-restore/recovered-volume-erased.md)
- [A restore soon after another went unnoticed (partly open)](etcd-restore/repeated-restore-unnoticed.md)
- [A confirmed resize was lost](etcd-restore/resize-lost-after-restore.md)
- [A restore admitted a VM that had been replaced](etcd-restore/restore-admits-replaced-vm.md)
- [A restore adopted whatever an owner claimed](etcd-restore/restore-adopts-host-claims.md)
- [`declare-restore` applied a refused resize](etcd-restore/restore-applies-refused-resize.md)
- [A restore cancelled an unfinished move](etcd-restore/restore-cancels-move.md)
- [A restore stopped the guests of a node that was allowed after the snapshot](etcd-restore/restore-cuts-off-allowed-node.md)
- [After a restore, a rebooted host's guest waited 7 s](etcd-restore/restore-delays-rebooted-host.md)
- [`volume delete` deleted an attached volume during a recovery](etcd-restore/restore-deletes-attached-volume.md)
- [A restore deleted or overwrote a kept lost replica](etcd-restore/restore-deletes-lost-replica.md)
- [A restore disconnected a guest during its handover](etcd-restore/restore-disconnects-migrating-guest.md)
- [A restore dropped a standby and a volume's limits](etcd-restore/restore-drops-standby-and-limits.md)
- [An ejection just after a restore was logged without its volume](etcd-restore/restore-drops-volume-from-event.md)
- [A restore ended a maintenance and a pause of automatic moves](etcd-restore/restore-ends-maintenance.md)
- [A restore forgot damage, and the only good copy was deleted](etcd-restore/restore-forgets-damage.md)
- [After a restore, a salvage copied a nearly empty replacement](etcd-restore/restore-forgets-incomplete-replica.md)
- [After a restore, a detach removed a mounted block device](etcd-restore/restore-forgets-mounted-device.md)
- [A restore forgot an ejection that only a stalled owner knew](etcd-restore/restore-ignores-stalled-owner.md)
- [A restore of etcd on servers of 4ed11a3 detaches the volumes of a rebooted host (obsolete)](etcd-restore/restore-on-old-servers-detaches.md)
- [A replica that etcd knew to be stale served after a restore](etcd-restore/restore-promotes-stale-replica.md)
- [A restore brought back a block device, and the socket's writes failed](etcd-restore/restore-revives-block-device.md)
- [After a restore, an empty replica was shown as in sync](etcd-restore/restore-shows-empty-replica-in-sync.md)
- [`declare-restore` stalled a detached volume with a failed disk](etcd-restore/restore-stalls-volume-with-failed-disk.md)
- [A restore attached a detached volume again](etcd-restore/restore-undoes-detach.md)
- [An undeclared restore is not noticed if etcd starts well before the controllers](etcd-restore/reused-revisions-hide-restore.md)
- [A failed revert could not be abandoned after a restore had lost its target](etcd-restore/revert-target-without-name.md)
- [A server that registered as the search ended was never searched](etcd-restore/search-overlooks-registering-server.md)
- [`status --wait` returned before volumes were recovered](etcd-restore/status-ignores-pending-search.md)
- [A superseded owner verified its stale replica](etcd-restore/superseded-owner-verifies.md)
- [An undeclared copy of etcd undid a resize](etcd-restore/undeclared-restore-undoes-resize.md)
- [A volume that the search had not found was reported as absent](etcd-restore/unsearched-volume-reported-absent.md)
- [The replicas of an unverified volume were reported as orphans](etcd-restore/unverified-replicas-reported-as-orphans.md)
- [An upgrade of the controllers was taken for a restore](etcd-restore/upgrade-causes-false-restore.md)
- [A withdrawn ejection kept the last replica stale after a restore](etcd-restore/withdrawn-ejection-kept-replica-stale.md)
- [A restarted owner and the recovery waited for each other](etcd-restore/witnessed-ejection-waits-after-restore.md)

## OpenStack

- [Cinder's clones inherited another volume's fencing mode](openstack/clone-inherits-fencing.md)
- [A volume whose revert had failed could not be deleted through Cinder](openstack/failed-revert-blocks-deletion.md)
- [The deletion of a Cinder group reported success and kept a volume](openstack/group-deletion-keeps-volume.md)
- [Cinder's image copy removes a recorded attachment](openstack/image-copy-removes-attachment.md)
- [A controller without etcd made the Cinder driver report changes that it never made](openstack/old-cache-fakes-success.md)
- [The Cinder driver deleted a volume under a client on a silent standby](openstack/silent-standby-loses-volume.md)

## Status and dashboard

- [A shrinking list left the dashboard on an empty page](status/dashboard-empty-page.md)
- [An invalid filter made the dashboard report unknown health](status/dashboard-filter-hides-health.md)
- [A detached volume kept one copy, and status said to wait](status/detached-volume-waits-silently.md)
- [With etcd full, running nodes showed as down](status/full-etcd-shows-nodes-down.md)
- [A full file system raised no health check](status/full-file-system-not-reported.md)
- [Volumes showed as healthy without two good copies](status/idle-volume-shows-healthy.md)
- [`volume move --wait` succeeded with the replica on its old server](status/move-reports-false-success.md)
- [`ok-to-stop` counted a peer with a full disk or an expired certificate](status/ok-to-stop-counts-unusable-peer.md)
- [`ok-to-stop` missed a fault of an idle disk](status/ok-to-stop-idle-fault.md)
- [`ok-to-stop` approved the last in-sync replica without evidence](status/ok-to-stop-unknown-owner.md)
- [One missed probe let a running node be declared lost or removed](status/one-missed-probe-is-down.md)
- [A restarted controller showed silent servers as up](status/restarted-controller-shows-dead-servers-up.md)
- [A scrub's result was lost with its controller](status/scrub-result-lost.md)

## Security

- [A vhost-user client could block a host thread](security/blocking-eventfd-stalls-host.md)
- [Nothing reported the expiry of the CA](security/ca-expiry-not-reported.md)
- [A failed reload of the TLS files was never retried](security/certificate-reload-not-retried.md)
- [Closed NBD connections held all 64 slots](security/closed-connections-hold-slots.md)
- [A credentials file with a byte order mark was misread](security/credentials-file-with-byte-order-mark.md)
- [A controller with an Ed25519 key aborted at its first grant](security/ed25519-controller-abort.md)
- [An empty certificate or key file aborted every daemon](security/empty-certificate-abort.md)
- [etcd accepts a controller's revoked key (open)](security/etcd-accepts-revoked-key.md)
- [A former owner had another host's replicas deleted](security/foreign-replica-deletion.md)
- [A revocation stopped the heartbeats of a server whose system disk was frozen](security/frozen-state-directory-stops-heartbeats.md)
- [A replica that had missed a resize refused the new range](security/grant-misses-resize.md)
- [A host grew a layout until no host accepted it](security/hidden-snapshots-grew-layout.md)
- [A host filled its disks to 100%](security/host-filled-disk-past-limit.md)
- [A host made all snapshots of its volume unusable](security/host-flag-disabled-snapshots.md)
- [A host replaces the contents of a confirmed snapshot (open)](security/host-replaces-snapshot-contents.md)
- [A host replaced a snapshot by taking its name](security/host-took-snapshot-name.md)
- [One HTTP request exhausted a daemon's memory](security/http-request-memory.md)
- [One data frame aborted a server](security/infinite-capacity-abort.md)
- [One invalid byte in a host's error message stopped the control plane permanently](security/invalid-text-stops-control-plane.md)
- [Any certificate holder could make a daemon buffer gigabytes](security/large-rpc-requests-take-memory.md)
- [A node's texts reached the operator's terminal unescaped](security/node-text-controls-terminal.md)
- [One certificate holder could take all of a daemon's threads and descriptors](security/one-caller-takes-all-threads.md)
- [After a restore, an owner could grow its volume](security/owner-grows-volume.md)
- [With a blocked stderr, invalid UTF-8 hung a controller thread](security/protobuf-log-blocks.md)
- [A client blocked its volume's vhost-user socket beyond a detach](security/proxy-keeps-its-own-connection.md)
- [A repair attachment made a detached guest's grant valid again](security/repair-revalidates-grant.md)
- [A restore of etcd undid revocations after an early change or a reboot of all nodes](security/restore-undoes-revocation.md)
- [A node whose old address was reused was refused for good](security/reused-address-refuses-node.md)
- [A restart or a restore undid revocations](security/revocations-forgotten.md)
- [A restore lost the revocations after the CA was replaced](security/revocations-keep-old-signature.md)
- [One volume's scattered damage slows the other volumes of its disk](security/scattered-damage-slows-disk.md)
- [Every confined QEMU could open every volume's socket](security/shared-apparmor-rule.md)
- [A reused snapshot id replaced the data of another volume's clones](security/snapshot-id-crossed-volumes.md)
- [A snapshot could have any size](security/snapshot-size-not-validated.md)
- [About ten stolen certificates left no thread for `certificate revoke`](security/stolen-certificates-block-revocation.md)
- [A host could create snapshots without an order](security/unordered-snapshots.md)
- [A running daemon loaded a certificate that its peers refuse](security/unusable-certificate-reloaded.md)
- [A host could write beyond its volume's end](security/write-beyond-volume.md)

## Tests

- [The audit could not see a host refuse the right VM](testing/audit-hides-refusals.md)
- [Expected failures accepted any failure](testing/expected-failures-accepted-any-failure.md)
- [The test of spaced iterations timed out now and then](testing/flaky-batching-test.md)
- [The test of forwarded disk completions depended on a race](testing/flaky-moving-disk-test.md)
- [A test connected to a socket before its host had the volume back](testing/flaky-restored-attachment-test.md)
- [Two fixes hold only in most runs (open)](testing/intermittent-failures-of-the-last-fixes.md)
- [Loosened checks of the simulator could hide bugs](testing/loosened-simulator-checks.md)
- [Two tests failed in one of three full runs](testing/rare-failures-of-two-tests.md)
- [The failing seeds before release 3.0.0](testing/seeds-of-3.0.0.md)
- [Ten of 200,000 seeds fail](testing/undiagnosed-seeds-of-2.0.1.md)
