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

## A disk of unknown bandwidth

Without `disk_bandwidth`, a rebuild of 600 MiB got 6.5% of a disk of 100 MiB/s. [The bandwidth check](bug-resync-exceeds-limit-of-slower-disk.md) divided its bytes by 70 ms plus the 100 ms that a throttle
may grant in advance, which is 41% of the truth on a disk without such a throttle.

A longer check cannot help. To stay within 20% of any disk that it has not yet ruled out, a check may last 100 ms, and then proves 50%. Even 80 ms broke the limit in the simulator, at 20.6%, since
the last writes overshoot. So 15% needs an assumption.

A throttle that spends its allowance answers fast and then slowly. The check now compares its two halves. If the second has at least 80% of the rate of the first, the mean rate counts, and otherwise the old
formula does. The rebuild gets 15%. The rest is lost to pacing, the store's overhead and two seconds of pause around each check.

**Cost.** An allowance of 100 ms outlasts the check if the throttle permits over about 40% of the device's own speed. Such a disk now looks like an unthrottled one, and a resync can take up to 45% of it. The old
formula covered that case, at the price of 6% on every other disk. A disk that slows down between two checks also exceeds the limit sooner: by any slowdown over 7%, where it took half.
