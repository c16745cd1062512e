# Copies on a host's link, and on a disk of unknown bandwidth

## The host's link

Servers never talk to each other, so each copied byte crosses its host's link in both directions. An independent model tester rebuilt three volumes of 200 MiB over
a link of 60 MiB/s. They took 84% of it, and a neighboring guest's p99 rose from 22 to 57 ms.

| Option | Why not |
| --- | --- |
| A configured rate, or the speed of the network interface | The first is no default. The second misses a shaper or a shared uplink. |
| Half of the highest rate delivered so far | The servers' limits usually set that rate, and a limited rate is no evidence of a link's speed. It would halve every rebuild. |
| Requests outstanding for half of the time | A request mostly waits for the server's limiter, so this too halves every rebuild. |
| Probe writes | They measure the server's link as well, and add traffic to a link that is already short. |
| Spacing copies evenly at half of a measured speed | Rejected on paper: a shaper with an allowance of 5 ms passes a lone copy at once, so the estimate would rise until the link is full. |

A server sends a reply in one piece. The time from its header to its last byte is therefore link time, and includes no queue at the server. The host adds up those times over all of its
volumes, counts overlaps once, and starts no copy until three times as much has passed. It estimates no speed. The factor is 3 and not 2, since the first packet and a shaper's
allowance take no visible time. By calculation, one volume behind that 5 ms allowance then takes 47%.

The same case now takes 35% of the link. The guest's p99 rises from 7 to 29 ms, on a less busy machine, so it has not improved in proportion: copies still arrive in bursts of 1 MiB per volume.

A host that lacks CPU time also receives slowly, so the limit takes that for a slow link. An independent model tester resynced 192 MiB in three alternating runs on a busy machine. That took 1.6 to 1.9 s, against 1.6 s
for 2.0.1. With the host on one core beside six busy loops, it took 2.5 to 2.9 s, against 1.9 to 2.5 s.

### Only replies that the thread waits for

That was a regression on fast links too. A receive ends one reply and starts the next, so the next one's duration included the encryption and sending of the previous copy. A move got a third of a core.
An independent model tester measured moves on tmpfs at the default fraction, with a `disk_bandwidth` that limits nothing, and an HTB shaper in each direction. These are single runs on three busy cores, in MiB/s.

| Replies that count | No shaper | Link of 4,000 | 1,300 | 600-700 | 300-400 | 60 |
| --- | --- | --- | --- | --- | --- | --- |
| None, in 2.0.1 | 320, 356 | 390 | 375, 636 | | | |
| All | 187, 223 | | 158 | | | 39% |
| Those during which the thread emptied its socket | 499 | 284 | 182, 196 | 28-34% | 34-35% | 39% |
| **The same, except in the receive that ended the previous reply** | | 626 | 437, or 34% | 32-33% | 34% | |

The percentages are the highest share of the link in a second, with one to four volumes. The last row ran at a quieter time, as did the 636.
The third row looked complete without a shaper. Behind one, the next reply has usually just started when the previous one ends, so nearly all of them still counted.

[Skipping replies had been rejected](bulk-copies.md#two-limits-on-a-move) on paper, for a link between one and two times as fast as the thread. The link of 1,300 is about such a one, and its share stayed at a third.
A likely reason is that a window of 1 MiB leaves the thread idle for half of the time, so it does see the link.

## A disk of unknown bandwidth

Without `disk_bandwidth`, a rebuild of 600 MiB got 6.5% of a disk of 100 MiB/s. [The bandwidth check](bugs/overload/resync-exceeds-limit-of-slower-disk.md) divided its bytes by 70 ms plus the 100 ms that a throttle
may grant in advance, which is 41% of the truth on a disk without such a throttle.

A longer check cannot help. To stay within 20% of any disk that it has not yet ruled out, a check may last 100 ms, and then proves 50%. Even 80 ms broke the limit in the simulator, at 20.6%, since
the last writes overshoot. So 15% needs an assumption.

A throttle that spends its allowance answers fast and then slowly. So we made the check compare its two halves. If the second had at least 80% of the rate of the first, the mean rate counted, and otherwise the
formula above did. The rebuild got 15%. The rest was lost to pacing, the store's overhead and two seconds of pause around each check.

| Check | Rebuild on an unthrottled disk | Behind an allowance of 100 ms, if the throttle permits over 40% of the device's speed | Slowdown between two checks that breaks the limit |
| --- | --- | --- | --- |
| **Always assume an allowance** | 6.5% | At most 20% | Over 50% |
| Take a steady rate as the bandwidth | 15% | Up to 45% | Over 7% |

**We shipped the second row, and reverted it.** The 20% is a promise, and the 15% only a target, which is therefore missed. There was an earlier warning: `SaturationByResyncRevealsTheBandwidth` had
to be changed to pass. It and `DiskThatIsSlowerThanAtItsFormattingKeepsItsLimit` are restored, and the change is in [experiments/steady_bandwidth_check](../experiments/steady_bandwidth_check/README.md).

**No method can reach 15% on a quiet disk and keep that promise.** Take a plain disk of bandwidth B, and the same disk behind a throttle of B/2 with an allowance of 100 ms. The throttle holds 0.05 B, and a burst at full speed
empties it after 100 ms, when 0.1 B has passed. So the two answer alike until some second has carried over 10% of B, which is already over 20% of the throttled one. The ceiling is therefore 10%, or 9.3% with pacing, and a later run
measured 6.5% again. Only guests that load the disk could prove more. A check of 100 ms instead of 70 ms would gain about one point, and has no margin. `disk_bandwidth` gives a rebuild 18%.
