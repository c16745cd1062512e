# The control plane at fleet size

## Problem

Three stateless controllers serve 4,000 hosts, 300 servers and 60,000 volumes. Any of them must answer `status` in a second.

## Design

| Question | Chosen | Rejected, unbuilt |
| --- | --- | --- |
| Liveness | One lease per controller, and one presence key per node that reports to it. Steady state writes nothing. | A lease or a write per node: thousands of etcd requests a second, and a stalled etcd leader expires them all. |
| Lost calls | A heartbeat carries the host's whole state. The controller compares it with its cache and repeats the call. | Assignments in the reply: a second path into the host, which races with the first. |
| Reads | One watch feeds a parsed copy of etcd. One linearizable read of the revision makes it current. | Scans, of about 60,000 records each. |
| Writes | Compare-and-swap against the cached revision, which takes one round trip. | A read first. |
| Concurrent writes | Nested in one etcd transaction; see the last section. | A timer per batch, which delays a lone request. |

## Measurements

`bench/fleet_scale.py`, with etcd's data in memory, on a 32-core machine that other work kept at a load average of 110 to 390.
Runs differ more by that load than by their code. Ranges are three measurements within one run.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Volumes | 60,000 | 60,000 | 8,000 |
| Controllers connect to hosts in advance | no | yes | yes |
| Create and attach all | 213 s | 304 s | 47 s |
| `status` | 0.20–0.25 s | 0.40–0.60 s | 0.12–0.16 s |
| `volume list --json` | 4.5–4.9 s | 6.3–6.9 s | 3.2–3.3 s |
| Volumes not refreshed in that list | 5,040–31,891 | not recorded | 0 |
| One server's ejections visible | 0.57–0.68 s (423) | 1.2–2.0 s | 0.30–0.43 s (51) |
| The same as etcd's leader is killed | 3.5 s | | 2.3 s |
| The same as a controller is killed | 4.6 s | | 5.8 s |
| `volume list --json` just after that; not refreshed | 7.0 s; 56,116 | | 5.8 s; 2,957 |
| All hosts reconnect | 17 s | failed, see below | 35 s |
| Busiest controller at rest | 46% of a core, 1.2 GiB | | 62% of a core, 1.2 GiB |

## What failed

**Handshakes collapsed.** A TLS accept costs a controller about 7 ms, much of it in OpenSSL 3.0's certificate decoding. With a
10 s connect timeout, a fleet that started at once queued past the timeout and retried: 1,900 of 4,000 hosts had registered
after 50 s. With 120 s, all register in about 30 s. The first attempt to measure this ran 1,000 fake nodes per process, and
measured only those processes.

**Cold connections.** A list asks every host, and 4,000 new connections do not fit into its 3 s. Each controller now connects to
the hosts in the background. Run 3 shows that the calls to the hosts, not the volumes, take most of a list's time.

**Abseil's deadlock detection** is on in Debian's build. Turning it off cut the controllers' CPU per created and attached volume
from 9.1 ms (one run) to 7.4 and 7.8 ms. Keeping more idle gRPC threads had cut it from 10.2 and 9.3 ms to 8.7 and 8.8 ms. A
full-size run without both had reached 36,000 volumes after 400 s.

**A stopping etcd crashed the controller.** It ends a stream without a status, and gRPC 1.51's retry filter aborts on that: 19
crashes of three controllers in 20 stops, and none with the filter disabled.

**One fake host of 4,000 never reconnected** in run 2: gRPC reported that it had no certificates. The likely cause is a race when
a provider's last channel closes while another opens, which a real node's server rules out. Fake nodes now take a new provider
when they reconnect. The failure was not reproduced.

## Creating and attaching volumes

All 60,000 had taken 297 s. The same code took 154 s on the machine used below, so compare only within this section.

**Wrong guesses:** placement scans, compare-and-swap conflicts, the cache's lock. None showed in a profile. A volume takes about
five etcd writes and two reads, and each was its own gRPC call, consensus round and three watch messages. etcd used more CPU
than the controllers (19 ms against 17 ms per volume). In the controllers, a third of the time went to futex calls, mostly
thread wake-ups, and the project's own code had 7%.

12,000 volumes on 600 hosts, one run each unless two are shown:

| | Time | etcd CPU per volume | Controller CPU per volume |
| --- | --- | --- | --- |
| Before | 15.4 s | 9.8 ms | 10.0 ms |
| Wake only the requests whose revision the cache has reached | 14.4 s | 10.1 ms | 9.1 ms |
| **Nest concurrent transactions in one request** | 11.2 s | 3.1 ms | 8.1 ms |
| Both | 11.2 s, 10.3 s | 3.2 ms, 3.0 ms | 7.8 ms, 7.7 ms |

Selective wake-ups were dropped: batching removes most of the notifications. A batch is sent when none is in flight, or after
10 ms, so an idle controller adds no delay and a hung etcd member holds up no other request. A lone request is sent unnested,
because etcd puts a nested read through consensus.

At full size the time fell from 154 s to 66 s, etcd's CPU to 4.2 ms per volume and the controllers' to 9.5 ms (one run each). That
overstates the gain. The old run dropped from 650 to 300 volumes a second for 100 s with half the cores idle. A build ran at idle
priority meanwhile, and we did not isolate the cause. What remains is flat: gRPC's cost per call, for about ten calls per volume.

**The command line.** A call costs a controller 7.5 ms, of which about a third is in OpenSSL. gRPC 1.51 gives no access to its
TLS contexts, and a third of the client's own 41 ms is dynamic linking. `volume provision` therefore shares one process and one
connection between volumes. It is a new command, so that the JSON of `create` and `attach` does not depend on the argument count.

| Commands; concurrent | Volumes per second | Controller CPU per volume |
| --- | --- | --- |
| `create` and `attach`; 24, 250 | 135, 166 | 25 ms, 20 ms |
| `provision` of 15; 24, 200 | 749, 1,340 | 6.5 ms, 5.9 ms |

The clients shared the machine, so they limit the first row. A command that has no connection after 150 ms also connects to the
next controller, which could triple the handshakes under overload. 250 concurrent commands did not show that.

**`volume list --json`** converts volumes on eight threads in the client: 2.0–2.4 s became 1.7–1.8 s.
