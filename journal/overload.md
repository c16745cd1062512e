# Telling overload from a stall

## Problem

The detector called a replica healthy only if it answered within 1 s. Under overload the backlog collects at the slightly slower
replica, which was then ejected. With limited links and CPUs added to the simulator, the old design missed a target in 148 of 324 cases
of `sidewinder-simulate-overload`. At depth 1,024 and 85% capacity it ejected all four busy volumes under each kind of server limit, a quiet
volume waited up to 11 s, and up to 99% of reads were hedged.

## Designs

Only the old design and the last row were built. The others were rejected by argument, not by measurement.

| Design | Against |
| --- | --- |
| Compare the volume's own rates on the two replicas | With 16 volumes on a disk, a peer of twice the capacity gives one volume 17 times the rate. |
| Saturate the peer with filler writes | Exact, but adds load while CPUs are short. |
| An adaptive window on the link | Cannot go below one 256 KiB frame, and takes CPU delay for a queue. A fixed socket buffer gives nearly the same bound. |
| **A window at the device, fair queueing above it, and load reports** | See the limits in docs/overload.md. |

The factor of four is the smallest safe one. A saturated device spends at least half of its time on operations or on bytes, so a peer
with twice its capacity cannot deliver over four times both.

## Steps, with what went wrong

| Change | Effect in the simulator |
| --- | --- |
| First version | 82 of 324 cases missed, 3 with a false ejection. |
| An operation counts as queued only until the previous batch of completions; the peer shows only its writes | Those 3 ended. A starved CPU had looked like a saturated device, and a duplex link carries reads beside writes. |
| No capacity probes on a saturated device | The probes themselves had raised the quiet p99 to 300–600 ms. The first guess, checkpoint writes, was wrong. |
| A lone request bypasses a window that is still growing | Waits over 2 s fell from 5 to 0 in 15,000 seeds. Progress probes had filled the window of a 300 ms disk. |
| A hedge considers the target's queue length | At depth 1,024, hedges fell from 22% to 3%, and goodput rose from 0.83 to 0.94. Most were sent in the first 50 ms. Splitting reads by queue length alone had changed nothing. |
| Disks share what they know about a standing queue, and drain together | Two disks behind one limit had each taken the other's queue for base latency. The quiet p99 had grown to 15 s in 90 s; it was 0.3–0.5 s in 60 s afterwards. |

The checker first bounded a busy volume's wait by the capacity of both replicas together. That was stricter than the definition, which
uses the slower replica, and was corrected after the first row.

On ten machines, capped links still caused 7 ejections: TCP starved single connections for 1.5 s. An allowance for volumes that already
queue for over 1 s left 3, in one run each. It has a price. With 15% segment loss on both paths, a volume at 1,000 IOPS waited up to 21 s in the
simulator, and one at 30 IOPS 3.1 s.

The independent audit saw quiet volumes ejected on 512 MiB disks, probably because their 64 MiB journals had filled. A write that waits
for moving write-back now counts as queued.
