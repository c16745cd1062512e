# Disk progress and probes

## Problem

A host ejects a replica whose disk completes nothing. On a nearly idle disk, one slow write is indistinguishable from a
freeze, so the server must give the disk further chances to complete something. Probes must not load an idle server,
and must not pile up without bound in a freeze.

## Choice

Progress is recorded by a `Disk` decorator under the store, so that nothing but a successful device completion counts.
Volatile writes do not count, since a controller's cache can accept them in a freeze.

| State of reads, or of durable writes | Next probe |
| --- | --- |
| Work outstanding, no completion | after `probe_interval` |
| Polled, and no probe unanswered; for reads, only if the host waits for one | after `probe_interval` |
| Only a probe unanswered, or the last result was an error | after 250 ms |
| No completion for over 1 s | after half of that time |
| None of these | none, and no timer |

## Rejected

- **Probes as outstanding work.** On a disk with a constant 300 ms delay a probe is then always outstanding, and
  probing never ends. Planting this rule fails `SlowServerHasNoEventsOnceIdle`.
- **Probing a blocked disk's neighbours.** The stall detector did not use the result. The code is in
  [experiments/cross_disk_evidence](../experiments/cross_disk_evidence/README.md).
- **A small fixed number of outstanding probes.** If those few hang, the disk looks stalled for ever. With geometric
  back-off a freeze of ten minutes gets fewer than 100 probes, and probing resumes after any completion.
- **Probing both kinds at the full rate whenever polled.** By arithmetic, 20 read probes a second would take 40% of a
  disk that does 50 IOPS and is busy with writes.

## Cost

These rules alone never notice an idle disk that freezes or dies, so the daemon also polls each disk every 5 s.
