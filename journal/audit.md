# The independent audit

**Problem.** The product's checkers were written with the product, and could share its mistakes. `tests/audit` was
written from the promises and the manuals, without reading them.

## Defects found

**Live migration could deadlock.** With guests writing on both hosts, all 21 migrations of one run hung within seconds,
until the driver detached one side. The standby requested the next handover before the new owner had its grant. The
controller refused grants during a handover, and the owner could not end the handover before its mirror had opened and
finished the guest's write. The owner now gets its grant during a handover. The same seed's longest wait fell from 11.0 s
to 1.0 s. Test: `OwnerGetsItsGrantAfterTheNextHandoverHasBegun`.

**Kernel TLS would have reused nonces.** Found by reading, not reproduced: the test machine has no kernel TLS. If the
system's OpenSSL configuration enables it, the kernel gets the traffic key and encrypts the record layer's output again,
from sequence 0. The option is now cleared. Test: `DisablesKernelTlsThatTheSystemConfigurationEnabled`.

**A host crash during a burst could eject a slow replica.** Seen once in about 25 runs of `host_crash_while_slow`. The
ejection had only been prepared, but the restarted host followed the highest record. No data was at risk. The volume's
`ejection_count` rose by two, too. A prepared record is now [tentative](membership.md#a-prepared-ejection-and-a-restart).
Tests: `PreparedEjectionTest`.

**An attach just after a forced detach reported an error but took effect.** Found when the audit was repeated before the release (seed 116).
The host was still draining the old attachment. The controller now waits for it. Test: `test_attach_waits_for_forced_detach_on_same_host`.

**A read got ENOSPC.** Found in the same repeats, once. A write that both full disks refused made its range unreconciled, so a read of
that range needed a write-back, which was refused too. Servers now mark a refusal, which changes nothing and needs no reconciliation.
Test: `ReadSucceedsOverAWriteThatEveryReplicaRefused`. The first version required only the write's recipients to refuse. A resync copy can
carry a pending write to another replica, so every replica must now have refused it. That was found by reading, and later reproduced by
`RefusedWriteDoesNotStayOnAResyncTargetThatCopiedIt`: a full journal delays the refusal while the resync reads.

## Reports that changed the checker

Each was traced in the logs, and the same record was then checked again.

| Report | Cause | Change |
| --- | --- | --- |
| A 5.5 s wait after a host's power loss | The attach waited for a server that was down, as designed. The checker took an attach to end after 2 s. | An attach ends with the first successful request. |
| A 3.7 s wait after a host's power loss | etcd and the controller had just started: 2 s of election, 2 s of waiting for evidence of a restore, one heartbeat. | An attach allows a returning control plane 5 s. |
| 1,109 requests got EIO | The volume was degraded, and its last replica's disk returned EIO. | Allowed only then. The manual now says so. |
| Two ejections after a takeover | The partitioned old host made them, and the new host showed them first. | The old host's faults count while the attach is stalled. |
| Two ejections at 20% packet loss on a host | Writes had waited 1.7 s. The fault was recorded against the host only. | It is recorded against its servers too. |
| 1,115 writes acknowledged without an in-sync server | The host had ejected it, with the control plane down. The next sample came from a stalled takeover, which shows etcd's set. | The ejection count is taken from after that attach. |

One run ended because the driver froze a volume's last in-sync replica and then required a resize, which needs that
replica. The driver now accepts the refusal.

## Does it find bugs?

The checker's tests plant 17 violations in a record. Comparing it with an exhaustive search of 3,000 histories exposed one
omission in it. Nine of the simulator's planted bugs were also built into the real daemons. The first version missed four.

| Planted bug | Detected by | What it took |
| --- | --- | --- |
| `rollback_undetected`, `resync_overwrites_newer_data` | linearizability | |
| `no_request_deadline` | a 3.2 s wait | |
| `plain_deadline` | 10 false ejections | |
| `journal_not_durable` | the volumes never recovered from a power loss | |
| `blocked_write_not_dirty` | linearizability, scrub | A killed server: a frozen disk stores the write late anyway. Scrubs now run between scenarios, before overwrites erase the evidence. |
| `no_reconciliation` | linearizability, scrub | Reading an unanswered write's range. The client had repeated the write, as QEMU does, which repaired the replicas. |
| `takeover_fences_one_replica` | linearizability | Two partitions at once, so that each host reaches a different replica. |
| `background_limit_too_high` (25%) | a share of 20.5% | Continuous scrubs. The resyncs of small volumes were too short. Sampled counters give only a lower bound. |

## Separate machines

Nine virtual machines: three with etcd and a controller, three servers, two hosts and the observer. They were set up from
the deployment guide's certificate commands and example files, without the package and systemd. One server used loop
devices with 512 and 4,096-byte sectors; its power losses dropped no cached data. Traffic passed through tunnels, with
round trips of 2 ms or more, and processor speeds may differ by a factor of two.

| Faults, besides the driver's | Requests | Ejections | Longest wait with a healthy replica | Highest background share |
| --- | --- | --- | --- | --- |
| Partitions, one-way too; pauses; 15% loss; a 40 IOPS disk; power loss of each role | 188,100 | 100 | 1.73 s | 18.7% |
| The same kinds during the driver's; 1–50% loss; slow control nodes; power loss of all eight | 136,882 | 120 | 1.71 s | 18.7% |
| Old and then blank raw devices | 59,006 | 31 | 0.95 s | 18.7% |

No run, there or on one machine, lost a write or returned wrong data. A partition or power loss of a server normally cost
0.5 s. One partition cost 1.6 s, since it came 9 s after an outage of all servers, and silence after slow replies is
given longer. Local runs had a load average of 100–270 on 32 cores, and no violation was due to scheduling.

## The last repeats

| Commit | Where | Requests | Longest wait with a healthy replica | Highest background share | Violations |
| --- | --- | --- | --- | --- | --- |
| 63ca7ce | Nine machines, with the second set of faults above | 139,894 | 1.70 s | 18.8% | none |
| 8e9226e, which adds the ENOSPC fix | Three local clusters, every scenario, seeds 114–116 | 809,680 | 1.70 s | 18.8% | none |
| 40ff2d6 | Four local clusters on tmpfs, every scenario, seeds 201–204 | 1,038,679 | 1.70 s | 18.7% | none |

## Host restarts during a burst

The checker never excused an ejection by a host's restart or by slowness. But `host_crash_while_slow` stalls a server within
2 s of its only restart, and that fault could hide a false ejection there. `reopen_while_slow` has four crashes, a takeover and no
other fault. It finds the defect in the previous release, each time with "its ejection was prepared before the host stopped".

| Binary | Seeds 205 and 206: passes | Restarts of a volume | False ejections | Longest wait with a healthy replica |
| --- | --- | --- | --- | --- |
| Previous release | 12 and 12 | 576 | 5 | 1.55 s |
| 40ff2d6 | 15 and 12 | 648 | 0 | 1.33 s |

A limit of one ejection per faulty server between two samples was rejected: a disk with random errors was ejected, rejoined and
was ejected again within 60 ms.

## A rolling upgrade

A script, not kept, replaced two controllers, three servers and two hosts one at a time, from the previous release to 40ff2d6,
under the audit's clients and checker. It froze servers for 3 s in the mixed states, 18 times per run, and scrubbed after each.
Both hosts were upgraded while degraded, and degraded volumes were taken over in both directions between an old and a new host.
`volume provision` ran against old, mixed and new controllers.

| Order | Requests | Ejections | Longest wait, restarts included | Violations |
| --- | --- | --- | --- | --- |
| Controllers, servers, hosts | 208,372 | 72 | 0.51 s | none |
| Hosts, servers, controllers; also five host crashes during a burst on old servers | 178,828 | 72 | 1.46 s, in the burst | none |

No step made an old host read a tentative record; only the membership model covers that.

## After the changes to recovery

All on one machine, on tmpfs, with a load average of up to 88 on 32 cores. The scripts for the last three kinds were not kept.

| Commit | Runs | Requests | Faults | Ejections | Longest wait with a healthy replica |
| --- | --- | --- | --- | --- | --- |
| caeb235 | Every scenario, seeds 301–306 | 1,471,227 | 433 | 508 | 1.74 s |
| | Two passes of 14 restart, takeover, rollback and move scenarios, seeds 307 and 308 | 426,324 | 194 | 130 | 1.61 s |
| | Rolling upgrade from 1.0.0 in both orders, with freezes, host restarts and takeovers in the mixed states | 222,295 | 78 | 112 | 0.54 s |
| | Host restarts around a short resync, four runs | 56,480 | 135 | 120 | 1.02 s |
| | 180 restarts and takeovers during moves and rollback repairs of full 96 MiB volumes, four runs | 45,269 | 280 | 36 | 1.01 s |
| caeb235 with half of the early-read fix | All but the short resyncs again, seeds 401–410, 421 and 422 | 2,085,805 | 814 | 752 | 1.74 s |

Of each four runs, one kept a host of release 1.0.0 and one a server. The highest background share was 18.9% or less. No run lost a
write or returned wrong data. There were two reports:

- Seed 401 gave the 1,115 writes of the table above.
- Four ejections followed a host's power loss that came 2.5 to 2.8 s after a server's restart. The attach could not verify such a replica until a membership
  change or an intent clear named its new mount, and a resync defers the clear. The manual said that a write suffices. We first changed the manual, which was wrong. The attach
  now trusts a mount that a host has written to (`TakeoverKeepsAReplicaThatWasWrittenAfterItsServerRestarted`).

These runs missed two wrong reads: [an early read that a write-back reverted](membership.md#two-timeouts-in-one-wait), found by reading, and
[an outdated mark in the state file](old-disks.md), found by the simulator.

## Reviews

**A host reboot together with an empty disk waits for `declare-lost`.** The test is right to require that. The lost state
file and the lost replica may have held the only records of the other replica's ejection. The membership model finds a stale
read if a missing replica counts as fenced. The test still requires the latest data and the repair afterwards.

**The TLS record layer against RFC 8446.** Key derivation (7.1–7.3), nonces (5.3), associated data and length limits (5.2),
padding (5.4) and the key usage limit (5.5) are correct. No plaintext is delivered before its tag is verified, in constant
time. Secrets are not wiped from memory. These deviations cannot affect two Sidewinder nodes:

- A `KeyUpdate` that requests another (4.6.3) or is fragmented (5.1), and a session ticket (4.6.1), close the connection.
- No alert is sent, not even `close_notify` (6.1). Frames carry their length, so truncation is only a disconnect.
- A record of an unexpected outer type fails authentication instead of raising `unexpected_message`.

At 553e41a, seeds 501–504 had no violation: 1,007,772 requests, 219 faults, and a longest wait of 1.71 s with a healthy replica.

## Interrupted resyncs, and a reopen after a server's restart

All at f227792, on virtual machines. Each local cluster had four cores to itself. The six separate machines (three servers, two hosts, and
one for etcd, the controller and the observer) had two each. No run had a violation, and every scrub found equal replicas.

| Runs | Requests | Ejections | Longest wait with a healthy replica | Highest background share |
| --- | --- | --- | --- | --- |
| Every scenario, seeds 601–604 | 1,144,044 | 334 | 1.70 s | 18.5% |
| `interrupted_resync`, seeds 605–608, the last with `crash_during_move`: 123 interruptions of a running resync | 1,408,095 | 59 | 1.01 s | 18.5% |
| `reopen_after_server_restart`, seeds 609 and 610: 300 reopens of a volume | 421,773 | 0 | 0.35 s | 18.1% |
| Separate machines, seeds 611 and 612: 16 partitions, one-way too, 28 power losses, 18 kills, 38 takeovers of a volume | 631,917 | 71 | 1.61 s | 18.5% |

On the separate machines, the hosts were killed, lost power and were taken over during resyncs, and once all servers and hosts lost power during one.
Sixteen reopens of a volume followed a server's restart by 2 to 3 s, and ejected nothing. The control machine was partitioned, but never lost power.

`false_ejection` excuses an ejection for 2 s after its server's restart, so `reopen_ejection` was added. With a binary from before the fix (seed 699),
it reported 8 of 90 reopens, and `false_ejection` only 6 of them.

The driver of seed 611 stopped after two scenarios, because one volume's scrub did not finish within 120 s. Other faults came every 7 s, and a scrub at
5 MiB/s needed about 20 s without one. Seed 612 then ran all ten scenarios without other faults. The check covers the record of both.

These runs show that an interrupted resync ends with the right data, but not how much it repeats. `resync_remaining_bytes` cannot show that:
it rose by a median of 1 to 14 MiB per run and kind of host restart, but it counts a block once in each set that holds it, and reached 35 MiB for a 32 MiB volume.

## Fences outside the disks

| Commit | Runs | Requests | Longest wait with a healthy replica | Violations |
| --- | --- | --- | --- | --- |
| 6dc4f92 | Every earlier scenario, on tmpfs, seeds 900–902 | 688,000 | 1.70 s | none |
| 6dc4f92 | The new scenarios, and upgrades from 4ed11a3 and d46b429, on tmpfs, seeds 903, 904 and 907–909 | 434,000 | 1.71 s | none |
| 6dc4f92 | Seven virtual machines with ext4 | 882,000 | over 243 s; otherwise 1.01 s | two volumes hung |
| 6095997 | The sharpened new scenarios and an upgrade, on tmpfs, seeds 923 and 924 | 236,000 | 1.60 s | none |
| 6095997 | The machines again, without the power losses, the partition and the limit on host links | 544,000 | 0.58 s | none |

The machines ran an upgrade from 4ed11a3, an `etcdctl` snapshot restore, overload of CPUs, disks and links, clock steps of up to a day, damaged and
dying disks, a partition, and power loss of each role and of all at once. etcd had one member.

**A host whose clock was set back could not attach.** It had got two grants while its clock was a day ahead. After its next power loss, the controller
took each request for a delayed one. Neither fault did harm alone, and they were five minutes apart. A fix limits that wait to 30 s; these runs precede it.

Single requests around an upgrade, from a script that was not kept, found these:

| Finding | Result |
| --- | --- |
| With a controller of 4ed11a3, `server ok-to-stop` relied on an upgraded server that served nothing. | A current controller counts an unconfirmed replica as unreachable. |
| A server with an unwritable `run_directory` looked healthy, but needed a controller after each restart. | It refuses to start. |
| After an ejection with a full `run_directory`, a restarted host deleted its state file as a copy, and waited for the dead server. | Fixed. |
| A host accepted the previous release's copy of its `run_directory`, and read stale data. | Documented, not fixed. |
| The restart that upgrades a server needs a controller. So does one rebooted server beside a frozen one. | Documented. Both narrow the bounded wait. |

**Three new scenarios first passed on d46b429, which has their defects.** In `rolled_back_fence` and `copied_state_files`, a controller could still
supply the missing evidence. Without it, they report 210 and 7,454 violations of linearizability there. `frozen_takeover` trusted the exit status of
`volume attach`, which is 0 while the attach still waits. It now requires the volume to serve.

`read_only_last_copy` first required two in-sync replicas during the fault, and timed out (seed 906). That was wrong: when all disks of a server fail, the
rebuild waits for `rebuild_delay`. It now requires every read-only replica's ejection.

## The features of 3.0 together

No scenario kept a node down for `rebuild_delay`, so none met a suspension, a cancelled rebuild or a move off a flapping disk. An independent model tester added `--set` and the scenarios of
`repair_faults.py`, and ran the old ones with a delay of 3 s too. No check of data failed. Each report was traced in the logs:

| Report | Cause | Change |
| --- | --- | --- |
| Waits of 3.9 s and 5.7 s in `old_last_copy` (seeds 1313, 1304) | The host had lost power, and the attach waited for a rolled-back replica, as documented. That replica shows as stale, so the checker ignored it. | An attach may wait for it. A restarted daemon still may not. |
| A volume never healed in `rolled_back_fence` (1311) | The paused owner had a second degraded volume on that server. The old disk was current for it and took its writes, which the driver then destroyed by putting the real disk back. The stall was right. | Such volumes are taken over first. |
| An ejection in `reopen_while_slow` (1302) | The replica had not opened after 1 s, with delays of up to 900 ms and five clusters on three cores. The guarantees allow that, and the audit does not. | None |
| A wait of 2.22 s (1352) | The client itself was not scheduled for 2.21 s. | None |
| A wrong read in the simulator (13504483, with five forced faults) | A damaged journal had taken the last replica's ejection record, and the attach waited. The simulated operator then passed `--allow-data-loss` for another volume on that server, against rule 3. | It considers every volume. |

A host that is cut off, rather than stopped, is suspended only after its connections have expired. The relay of `cluster partition` answers TCP's keepalives, so 85 s of it suspended nothing. Only the simulator covers that path.

**One defect, a hang** (simulator seed 13616934, with five forced faults). A host got a generation, reached no server, began to detach and restarted. A restore of etcd then lost that generation, and no replica had it. The host repeated its
detach report for ever, since the controller answered "unavailable" in case a verification would find the grant. The report of an attach that has committed nothing holds no evidence, so it is now refused finally, and the host attaches anew.
Accepting it, the first attempt, would have let its `is_unwritten` flag apply to another host's generation. `DetachOfAnUnknownGenerationIsRepeatedOnlyWithARecord` tests it.

## Three replicas and failure domains

The audit assumed two replicas on three servers. An independent model tester added `--replicas`, `--racks` and `redundancy_faults.py`. The scenarios that leave one survivor now stop all of its peers.
All runs were on tmpfs, two or three at a time on three shared cores, with a load average of up to 160 on 32. None had a violation.

| Seeds | Cluster | Scenarios | Requests | Ejections | Longest wait with a healthy replica |
| --- | --- | --- | --- | --- | --- |
| 3101, 3104, 3106, 3110 | Four racks, both counts | Changes of the count; loss and partition of a rack | 329,087 | 64 | 1.64 s |
| 3109 | Three racks, both counts | Five losses and five partitions of a rack | 47,439 | 37 | 1.63 s |
| 3103, 3105, 3108, 3111 | Four servers, three replicas | Earlier scenarios: crashes, damage, old disks, restores, suspensions, slow disks | 310,742 | 186 | 1.74 s |
| 3107 | Three servers, upgraded from 2.0.1 | Changes of the count; loss and partition of a server | 59,151 | 27 | 1.02 s |

Seeds 3101 to 3105 precede the servers' new fair queue. The highest background share was 17.7%. The overload scenarios did not run with three replicas.

Two mistakes were the driver's. Seed 3102 was stopped without a check: three replicas on three servers cannot heal after a declaration of loss, so a cluster now has one spare server.
And the first `domain_outage` recorded an attach for every volume, which excused the waits of the surviving host. Seeds 3109 and 3110 record it only for the lost host's volumes.

## Release 3.0.0

An independent tester listed the promises of the brief and the manuals. The [audit's table](../tests/audit/README.md#promises) names the scenarios of each. Three had no check of the record: exports, groups, and the
10 s of a quorum takeover, for which only the command's exit status counted.

| Promise | Check | Result |
| --- | --- | --- |
| A saved write is on every in-sync replica, survives crashes and power loss, and later reads return it | `saved_writes`, `linearizability` | held |
| No wait over 2 s beside a healthy replica | `wait_limit` | held, at most 1.94 s; one report was the checker's, see below |
| The last in-sync replica stays, and a stall fails no request | `last_copy`, `errors` | held |
| A slow replica is not ejected | `false_ejection`, `reopen_ejection` | held |
| A stale, old or empty replica serves nothing, and damage is not returned | `stale_copy`, `linearizability` | held |
| Background traffic stays within 20% | `background_limit` | held, at most 17.9% (a lower bound from samples) |
| Three replicas, changes of the count, and lost or cut-off racks lose nothing | all, with `--replicas 2 3 --racks 4` | held |
| A quorum takeover serves within 10 s, and the old host returns no old data | `takeover_limit` (new), `linearizability` | held |
| Suspensions, rebuilds and automatic moves lose nothing and end | `linearizability`, `convergence` | held; moves off hot disks and of many clones have no scenario |
| A snapshot is a prefix of the writes, and clones and reverts have its contents | `snapshots` | held |
| A group is one instant, and all or nothing | `snapshots` (new) | held |
| An export has its snapshot's contents, and lists every change | `snapshots` (new) | held |
| Deletions return all space | the operators' last step | **violated** by [an export after a restore of etcd](bugs/etcd-restore/hidden-export-keeps-space.md); fixed |
| Guests run through the upgrade from 2.0.1 | `--upgrade-from`, `bench/rolling_upgrade.py --guests` | no error or wrong data; one wait of 3.1 s, see below |
| The conversion to format 5 survives crashes | verified load, then a read of each replica alone and a scrub | held: 50 kills and power losses during two conversions, 62,897 requests (script not kept) |

All runs were on tmpfs, with up to four clusters on four saturated cores.

| Seeds | Commits | Scenarios | Requests | Reports |
| --- | --- | --- | --- | --- |
| 4101–4104 | 7855c914 to 86d84028 | All 77; some twice or more | 1,862,089 | Space not returned, twice |
| 4105 | 6b888e94 | All 77 | 1,296,999 | One wait |
| 4106 | 173d5e1f | Crashes, racks and quorum mode, snapshots | 530,089 | none |
| 4107 | The release, before its fix for the last source of a backfill | All 77 | 1,133,879 | One false ejection |

| Report | Cause | Change |
| --- | --- | --- |
| A disk kept layers (4102) | A clone was deleted while one server was frozen, and etcd was then restored. A scripted repeat showed `REPLICAS_ORPHANED`, as documented. | After an old copy of etcd or of a disk, the operators run `server delete-orphans`. The space must still return. |
| Two disks kept layers (4103) | Such orphans, it seems, and the hidden export. | The product's fix |
| A quorum volume waited 2.8 s (4105) | Its restarted host had dropped a replica, and served 3.5 s after the control plane's return, where 5 s are allowed. That replica's server had returned, and a stalled attach shows etcd's set. | The checker goes by the attach's `wait_reason`. The same record then passed. |
| A healthy replica was ejected (4107) | Two writers kept handing a volume with three replicas over while one server was paused. One host dropped that server at its attach, and the other then completed a prepared ejection of a second one. Why that was prepared is unknown. | Open |

**Planted bugs.** Real daemons that cut a group's volumes 100 ms apart gave 1,221 violations. Daemons that confirm no read gave 104 to 306 in `quorum_mass_takeover` with three of five seeds. The other two drew a one-way partition,
and showed nothing. The CI test first had one of those, and now has seed 4. Omitted changes and partial groups were planted only in records.

**The upgrade.** Five runs checked 209,936 requests beside two QEMU guests. On idle or lightly shared cores, the guests waited 1.0–1.2 s, at their host's restart. Beside three audits on the same four cores, they waited 1.1–1.7 s, and once
3.1 s on vhost-user. That wait was not traced. In that run the host's restart cost the load generator 1.4 s, and QEMU retries once per second.

**Unscrubbed data of format 1.** Fourteen host crashes followed 3,500 to 44,000 scattered writes, with power losses, freezes and a peer that was up to 7 s late (273,939 requests, script not kept). All 32 intact copies of flipped sectors survived,
and the first write waited at most 1.26 s. A read that a guest sent over 1 s before the peer's return got the flipped sector, which is the documented limit.

**Uncertain status.** With one of two controllers killed and two servers paused, `status` left "ok" within 2.4 s and the page within 3.2 s, where both take up to 2.9 s with all controllers running. Both then said that they were uncertain until the servers counted as down, at 10 s.
A resumed controller showed no old state as current. The page of a paused controller turns "unknown" after 5 s, and a restart caused no "unknown".

### Checks that had changed without a review

| Change | Verdict |
| --- | --- |
| The 2 s rule excused any quorum volume with one healthy replica while the control plane was down | Wider than the manual, and untested. It no longer excuses a volume that already relied on that replica; `degraded_control_outage` is the scenario. |
| The evacuation test waits for Nova's record | As strict. It follows all checks of data. |
| `known_bug` on the scattered writes in format 1 | It excused a wrong read. The bug is fixed, and the mark is gone. |
| `known_bug` on the misaligned writes | It excused any wait, where the bug is 2.1 s, and the test never counted a write that did not complete. |
| A restarted quorum owner now waits for its peer after a restore of etcd, where the witness test wrote | A narrower promise, which the manual states. A takeover may have skipped the survivor. |
| The merge test of the store mounts again before it slows the disk | The same limit. The added wait after a step in latency is bounded by `JournalBatchingTest`. |
| The other removed lines of fa069f6b..02a17623 in tests and bench | Moved, renamed or stricter |
