# Telling a stalled replica from a slow one

## Problem

A frozen disk must be ejected early, since the guest waits until then. A disk in the reference burst (median 20 ms,
p99 300 ms, maximum 900 ms) or in a 300 ms pause must not be. No detector can act before 300 ms.

## Method

`tests/simulation/sweep_detector.py` runs the shipped mirror, server and store in virtual time. The alternative designs
are source substitutions in that script. Each point is one volume for at least 60,000 writes or until 200 ejections, so
0 means fewer than about 17 per million. "Busy" is 1,000 requests/s and "nearly idle" is 3, with 65% writes. Pauses stop
all disks of one server for 300 ms about every 2 s. The tables are from the second sweep, at commit c52b1ec; the first
gave the same ranking and the same choice.

![False ejections against the longest wait](../docs/images/stall-detector.png)

With a fast survivor, the longest wait in 200 freezes equalled `stall_timeout` for every design. So the tables give
false ejections per million writes, by `stall_timeout` in ms.

The worst single condition, which was always a burst on a nearly idle disk:

| Design | 325 | 350 | 375 | 400 | 450 | 500 | 600 | 800 | 950 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Plain deadline | 16,845 | 16,214 | 13,162 | 11,399 | 9,266 | 6,876 | 3,818 | 1,532 | 0 |
| Per-volume no-progress timer | 9,587 | 8,780 | 7,349 | 6,014 | 4,024 | 2,836 | 1,331 | 382 | 0 |
| Disk progress, 200 ms probes | 846 | 470 | 347 | 132 | 92 | 0 | 0 | 0 | 0 |
| Disk progress, 100 ms probes | 27 | 14 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Disk progress, 50 ms probes | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Disk progress, 25 ms probes | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |

A constant 300 ms and pauses alone caused no ejection with any design. On a busy volume only the plain deadline ejected
(1,563 per million at 500 ms), because the volume's own replies show progress.

A burst and pauses together, on a nearly idle disk:

| Design | 325 | 350 | 375 | 400 | 450 | 500 | 600 | 800 | 950 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Plain deadline | 17,446 | 14,312 | 9,765 | 8,066 | 4,948 | 3,960 | 2,011 | 953 | 49 |
| Per-volume no-progress timer | 16,381 | 10,469 | 7,891 | 5,593 | 3,247 | 2,287 | 747 | 183 | 76 |
| Disk progress, 200 ms probes | 11,219 | 6,587 | 3,647 | 2,855 | 972 | 301 | 0 | 0 | 0 |
| Disk progress, 100 ms probes | 9,559 | 5,143 | 2,972 | 1,010 | 140 | 32 | 0 | 0 | 0 |
| Disk progress, 50 ms probes | 7,726 | 2,748 | 853 | 245 | 0 | 0 | 0 | 0 | 0 |
| **Disk progress, 25 ms probes** | 6,220 | 953 | 73 | 0 | 0 | 0 | 0 | 0 | 0 |
| Progress of any of 8 disks, 50 ms probes (first sweep only) | 5,306 | 761 | 32 | 0 | 0 | 0 | 0 | 0 | 0 |

## Choice

`stall_timeout` is 500 ms and `probe_interval` is 25 ms. That is 175 ms more than any single condition needs, and 100 ms
more than the combined one. With both servers in the burst, the longest wait in 200 freezes was 1,304 ms (1,143 ms in the first sweep).

With the earlier default of 50 ms probes (`sidewinder-measure-detector --seed 7`, commit 24b6660):

| Condition | Writes | Ejections | Longest wait | Hedged reads | Hedged at the first sweep |
| --- | --- | --- | --- | --- | --- |
| Burst on both, busy | 1,810,610 | 0 | 1,005 ms | 0.5% | 4.7% |
| Burst on one, busy | 1,803,631 | 0 | 902 ms | 0.0% | 0.9% |
| Burst on both, nearly idle | 1,800,008 | 0 | 902 ms | 0.6% | 6.3% |
| Burst on one, nearly idle | 1,800,008 | 0 | 902 ms | 0.0% | 1.4% |
| Constant 300 ms | 500,014 | 0 | 302 ms | 0.0% | 1.5% |
| 300 ms pauses | 500,004 | 0 | 301 ms | 5.3% | 0.3% |
| Burst and pauses | 1,811,453 | **1** | 1,200 ms | 0.0% | 1.4% |

The combined condition ejected once. A pause leaves 200 ms in which every probe must be slow, and the sweep's 60,000 writes per point could not
resolve that rate. Longer runs of that condition, from seed 101 on, led to the shorter interval:

| `probe_interval` | At 500 ms | At 425 ms, with the burst on both servers |
| --- | --- | --- |
| 50 ms | 1 ejection in 10 million writes | 86 in 2.0 million |
| **25 ms** | 0 in 30 million | 1 in 2.1 million |

The price is twice the probes on a disk that completes nothing. A longer `stall_timeout` would have cost every freeze.

Evidence across disks was expected to gain much, since a controller freeze stops all of them. It gains 50 ms, and only
in the combined condition: a whole-server pause stops all disks too, so the 300 ms floor stays. It would also need a
second timeout for a single frozen disk. It was removed; `experiments/cross-disk-evidence.patch` restores the server's
part. The measured variant read `server_write_idle_microseconds` in place of `write_idle_microseconds`.

## On separate machines

On 11 machines (160 hosts, 12 servers, 2,400 volumes), 80,000 IOPS was about 1.5 times what the network carried, with
15% packet loss. No data was wrong, but healthy disks were ejected: 2,579 for no progress, 1,512 at the request
deadline, 150 without a connection and 71 for sustained latency. The detector treated a lost poll like a reported
stall, and polled every 25 ms for each request older than 50 ms, which added to the congestion. Three changes followed:

- Silence is weaker evidence. `stall_timeout` applies if polls or refused connections confirm the stall. A silent
  server gets four times its recent peak reply latency if that is longer, up to 1.6 s.
- A link is polled only after 100 ms without known progress.
- The timeout that replaces a silent connection grows with the same peak.

They were measured together, in the simulator only, at 30 requests/s with retransmission after 200, 400, 800 ms:

| Segment loss | Ejections before | After |
| --- | --- | --- |
| 2% | 2 in 119,615 writes | 0 in 100,007 |
| 15% | 200 in 23,561 | 200 in 71,131 |

At 15% loss a write often waits over 1.7 s for one replica, and the 2 s promise then requires the ejection.

## What went wrong

- The first "plain deadline" still prepared its ejections from disk progress, which gave it a flat curve that was up to
  ten times too good.
- Busy volumes showed about 40 ejections per million at every timeout. The detector was right: the 128 MiB journal of a
  1 GiB disk filled up, because write-back did not speed up under high latency. The store now does, and the sweep uses
  a full-size journal.
- A restarted host ejected healthy replicas whose TLS handshakes waited in its own queue. An attach now waits 1 s for a
  replica that is still connecting, or 3 s while no request waits.
- Under a constant 300 ms, 18 to 33% of reads were hedged. Reads answered from memory kept the latency estimate low, so
  every disk read looked stalled. A hedge now bypasses its budget only after the other replica's recent peak latency.
