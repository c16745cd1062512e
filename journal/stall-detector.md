# Telling a stalled replica from a slow one

## Problem

A frozen disk must be ejected early, since the guest waits until then. A disk in the reference burst (median 20 ms,
p99 300 ms, maximum 900 ms) or in a 300 ms pause must not be. No detector can act before 300 ms.

## Method

`tests/simulation/sweep_detector.py` runs the shipped mirror, server and store in virtual time. The alternative designs
are source substitutions in that script. Each point is one volume for at least 60,000 writes or until 200 ejections, so
0 means fewer than about 17 per million. "Busy" is 1,000 requests/s and "nearly idle" is 3, with 65% writes. Pauses stop
all disks of one server for 300 ms about every 2 s.

![False ejections against the longest wait](../docs/images/stall-detector.png)

With a fast survivor, the longest wait in 200 freezes equalled `stall_timeout` for every design. So the tables give
false ejections per million writes, by `stall_timeout` in ms.

The worst single condition, which was always a burst on a nearly idle disk:

| Design | 325 | 350 | 375 | 400 | 450 | 500 | 600 | 800 | 950 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Plain deadline | 17,466 | 13,479 | 14,267 | 10,785 | 8,338 | 6,140 | 3,399 | 1,616 | 0 |
| Per-volume no-progress timer | 10,543 | 10,262 | 7,383 | 5,940 | 3,990 | 2,769 | 1,274 | 383 | 0 |
| Disk progress, 200 ms probes | 790 | 527 | 374 | 203 | 79 | 0 | 0 | 0 | 0 |
| Disk progress, 100 ms probes | 60 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Disk progress, 50 or 25 ms probes; any of 8 disks | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |

A constant 300 ms and pauses alone caused no ejection with any design. On a busy volume only the plain deadline ejected
(1,541 per million at 500 ms), because the volume's own replies show progress.

A burst and pauses together, on a nearly idle disk:

| Design | 325 | 350 | 375 | 400 | 450 | 500 | 600 | 800 | 950 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Plain deadline | 18,000 | 13,789 | 9,732 | 8,355 | 6,419 | 3,858 | 2,465 | 960 | 218 |
| Per-volume no-progress timer | 16,226 | 10,012 | 7,905 | 6,053 | 3,259 | 2,498 | 1,028 | 216 | 0 |
| Disk progress, 200 ms probes | 10,109 | 5,670 | 3,679 | 2,583 | 1,207 | 325 | 32 | 0 | 0 |
| Disk progress, 100 ms probes | 9,190 | 4,558 | 3,092 | 1,367 | 107 | 47 | 0 | 0 | 0 |
| **Disk progress, 50 ms probes** | 8,590 | 3,193 | 810 | 332 | 0 | **0** | 0 | 0 | 0 |
| Disk progress, 25 ms probes | 6,439 | 999 | 141 | 15 | 0 | 0 | 0 | 0 | 0 |
| Progress of any of 8 disks, 50 ms probes | 5,306 | 761 | 32 | 0 | 0 | 0 | 0 | 0 | 0 |

## Choice

`stall_timeout` is 500 ms and `probe_interval` is 50 ms. That is 175 ms more than any single condition needs, and 50 ms
more than the combined one. With both servers in the burst, the longest wait in 200 freezes was 1,143 ms.

At these defaults (`sidewinder-measure-detector --seed 7`):

| Condition | Writes | Ejections | Longest wait | Hedged reads |
| --- | --- | --- | --- | --- |
| Burst on both, busy | 1,812,300 | 0 | 1,082 ms | 4.7% |
| Burst on one, busy | 1,805,721 | 0 | 901 ms | 0.9% |
| Burst on both, nearly idle | 1,800,020 | 0 | 901 ms | 6.3% |
| Burst on one, nearly idle | 1,800,009 | 0 | 901 ms | 1.4% |
| Constant 300 ms | 500,018 | 0 | 301 ms | 1.5% |
| 300 ms pauses | 500,000 | 0 | 301 ms | 0.3% |
| Burst and pauses | 1,800,011 | 0 | 1,197 ms | 1.4% |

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
