# Admitting writes while a checkpoint is slow

**Problem.** Under an IOPS limit, quiet volumes waited 3.0 s on 512 MiB disks (`python3 -m tests.audit local DIR --seed 10 --scenarios
disk_iops_overload server_link_overload`). One journal operation takes 63 writes, but write-back needs one operation for each. So a
busy volume fills the journal early in a checkpoint, and only the end of that checkpoint frees space. The server's scheduler is fair,
but had nothing to hand out.

A test of that case found a worse one on disks of any size. Each scattered write pinned a 4 KiB page of checksums until a checkpoint
had written all such pages, and writes stopped at twice the cache's size.

| Option | Verdict |
| --- | --- |
| A reserve for quiet replicas | Not built. Busy volumes would still stop for seconds, and the store would need its own idea of fairness. |
| Admit at a rate that decays with time | Not built. A checkpoint of 32,768 blocks at 500 IOPS takes a minute, by when the rate is near zero. |
| **Admit as the checkpoint progresses** | Kept. The scheduler already shares each small step fairly. |

A checkpoint withholds a third ([at first a quarter](write-back-window.md#misaligned-writes-on-a-small-slow-disk)) of the journal and releases it in proportion to the blocks and rounds that it has finished, in steps
of 256 KiB so that writes still share batches. If it will free less than that, it also keeps the difference. Otherwise a short
checkpoint would let the journal fill, and the long one after it would have nothing to release.

Changed checksums now take about 100 bytes per scattered write instead of a page, and their limit rises with the same progress.

| Longest wait | Before | After |
| --- | --- | --- |
| The audit scenario, one run each | 3.02 s | 0.54 s |
| Simulated: 4 KiB writes at depth 64 over 16 MiB of a 512 MiB disk, write-back at 1,000 IOPS | 799 ms | 333 ms |
| The same over 500 GiB of a 1 TiB disk | 34.3 s | 130 ms |

**Cost.** The second row completed 32% fewer writes, since a shorter epoch merges fewer overwrites of the same hot blocks; that is
still four times the write-back rate. The third completed 9% more. A burst now meets the first delays at half of the journal.
