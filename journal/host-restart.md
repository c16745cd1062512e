# The restart of a host with 300 volumes

## Problem

Guests waited about 3 s on four busy cores, and the target is 1 s. `bench/host_restart.py` showed that the restart is bound by the CPU: 3.5-5.5 s of CPU time for the whole cluster.
In a profile, the handshake threads took half of the host's time and 43% of all other nodes'. Each volume opens four connections, and a handshake cost each side 1.2-1.4 ms, mostly in libcrypto.

## Options

| Option | Result |
| --- | --- |
| A cheaper key exchange | It is X25519 already, and the chain is not sent. |
| Session tickets | Not built. A ticket would use the first nonce of a traffic key that OpenSSL has handed over, and hosts of release 2.0.1 close the connection on one. A ticket also contains the certificate, which is parsed again. |
| One control connection per disk | Not built. It saves under half of the handshakes, and a connection's grant confines it to one replica. |
| Open the waiting guests' volumes first | Not built. It helps no host whose guests are all active. |
| **An external pre-shared key from the exporter of a full handshake** | No message changes, and a server that lacks the key, or an old one, continues with certificates. |

The key lasts 10 s and is never renewed by a resumed handshake. At first an expired certificate was accepted for that much longer, as an independent model tester objected; now a chain that expires within the key's lifetime gets no key. Each handshake still has its own key exchange.

## Result

Three restarts each, on four cores of a busy machine, with 1,000 requests per second over all volumes.

| | Longest wait, s | CPU time of host; servers, s | Ejections |
| --- | --- | --- | --- |
| Before, first series | 1.36-1.65 | 2.0-2.4; 1.8-2.1 | 0 |
| With the key | 0.63-0.77 | 0.9; 0.7-0.8 | 0 |
| Before, directly after that | 1.03-1.50 | 1.5-2.2; 1.4-2.0 | 1 |
| With the key, while a full test run shared the cores | 1.12-1.54 | | 0 |

With the whole cluster on one core, the same guests waited 3.5-4.0 s, and nothing was ejected. The rest is spread over the host, the servers and the control plane, of which the last has a fifth.
`test_restart_with_many_volumes_on_one_core_meets_the_wait_limit`, whose guests are idle, has now passed. It depends on the core's speed, which varied by a factor of 1.7 here, so it stays an expected failure.
