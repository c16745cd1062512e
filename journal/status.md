# Status that tells the truth

Using the product as an operator showed status that was falsely good or falsely alarming. Each case has a test in
`tests/integration/operations/test_status.py` or `test_etcd_space.py`. The rejected options were judged by reading, not built.

| Problem and cause | Chosen | Rejected |
| --- | --- | --- |
| A full etcd still serves reads, so every check passed. A failed put also kept the controller from deleting presence keys. | Ask etcd for its alarms. Delete presence keys in their own transaction. Pause the leader, whose rebuilds would create replicas that it cannot record. | Inferring it from failed writes: an idle cluster makes none. |
| Compaction by age does not bound etcd's size. | Compact by the bytes that the watch delivers, keeping 16 to 32 MiB. 120 MiB of writes fit an 80 MiB quota. | By revision count: one revision holds from 1 to 128 keys. |
| etcd 3.4 omits deletes from a watch that starts at the compaction revision. | Start at the last applied revision and skip its events. etcd then cancels the watch, and the cache reloads. | Reloading at every reconnection: a scan of 60,000 volumes for each etcd failover. |
| gRPC 1.51 stops accepting after `EMFILE`. | Our own accept loop, which passes sockets to gRPC. | A self-test in `/health`: it reports the fault, but the daemon still needs a restart. |
| A controller that was down for longer than its lease starts with no presence keys. | Queries wait until every node has reported, for 3.5 s plus 3 ms per host at most. The constants come from the nodes' retry delays, not from a fleet measurement. | Assuming that nodes are up: falsely good. A state "unknown": every script would have to handle it. |
| Each attach stored the state "opening", which means stalled. | It is stored only once it has lasted 2 s. | Delaying the health check: that delays real stalls too. |
| A volume's state came from its host's last report alone. | A dead host or two unavailable replicas make it stalled, unless the host answers and completes requests. | Calling an idle volume with one frozen server degraded: both replicas are still in sync. The replica gets the flag `unavailable`. |
| Latency counted only completed requests, and the open-ended bucket was shown as 8.4 s. | Export the age of the oldest request. Bound the last bucket by the largest latency seen. | A queue of start times: it grows without bound behind one stuck request. |
| Finding the busiest of 60,000 volumes. | Each host derives rates from two counter samples. A list already asks the owning hosts, and sorts their answers. | Rates in etcd: 60,000 writes per interval. Rates in a controller's memory: each sees only its own hosts. |

## Searches at 60,000 volumes

`bench/fleet_scale.py` on 12 cores of a busy machine: a list of one host, server or disk took 0.1-0.5 s, and a list of the whole fleet by
activity 2.2-3.9 s, since it asks 4,000 hosts. The dashboard built its whole page under one lock, and cached it for three times the build time.
With that list open, the page was grey and its health "unknown" in 11 of 15 samples, and every other viewer waited too.
The list is now a request of its own, with its own cache and age, and the health was current in 15 of 15 samples.

A sorted list also left out, without a word, the volumes whose host did not answer, which are the likeliest to be slow. It now counts them.
