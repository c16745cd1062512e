# TLS on the data path

## Problem

TLS is the default, and a mirrored write is encrypted twice and decrypted twice. With `SSL_read` and `SSL_write` over a
memory BIO, and frames already packed into full 16 KiB records, a batched 4 KiB frame cost 2.7 times the CPU time of
plaintext. The development machine has no kernel TLS.

## Ciphers

AES-128-GCM on one core of an AMD EPYC with VAES, in ns per record, one run:

| Library | 57 B | 4,153 B | 16 KiB |
| --- | --- | --- | --- |
| OpenSSL 3.0, EVP | 267 | 1,221 | 4,154 |
| libgcrypt 1.10 | 169 | 1,070 | 3,750 |
| intel-ipsec-mb 1.3, one call | 32 | 247 | 888 |
| intel-ipsec-mb 1.3, one update per header and payload | 53 | 295 | 1,093 |

OpenSSL 3.0 does not use the vector AES instructions. Scatter-gather updates cost about 50 ns per frame, which is about
what a copy in cache costs, so a record is assembled in the output buffer and encrypted in place.

## Choice

OpenSSL runs the handshake and verifies certificates. `TlsRecordLayer` then takes the traffic secrets, as kernel TLS
does, and uses intel-ipsec-mb on x86-64 and OpenSSL's cipher elsewhere. The wire format is standard TLS 1.3: the tests
exchange records and key updates with an unmodified OpenSSL peer. The price is about 150 lines of security-relevant code.
An OpenSSL provider for the cipher was not built: it would keep libssl's copies and its state for every idle connection.

`sidewinder-transport-bench`, CPU µs per frame, median (range) of three alternating runs on a busy machine:

| Frames | Side | libssl | Own record layer | Plaintext |
| --- | --- | --- | --- | --- |
| 4 KiB, depth 128 | sender | 3.52 (3.52–3.68) | 1.59 (1.44–1.98) | 1.29 (1.02–1.33) |
| | receiver | 3.39 (3.29–3.51) | 1.39 (1.33–1.66) | 1.05 (0.95–1.08) |
| 256 KiB, depth 16 | sender | 261 (241–294) | 145 (129–145) | 101 (88–127) |
| | receiver | 225 (209–229) | 93 (92–102) | 60 (59–77) |
| 4 KiB, depth 1 on 64 connections | sender | 19.7 (15.0–21.6) | 13.6 (12.6–14.2) | 11.8 (9.2–13.1) |

## Handshakes

A restarting host makes four connections per volume. With 15 volumes, their handshakes took so long on a loaded machine
that the host ejected replicas that it had not reached yet. The first guess was OpenSSL 3.0's slow certificate parser,
with session resumption as the remedy. A profile showed generic big-number code instead: the machine's OpenSSL
configuration preferred P-384 for the key exchange.

| Key exchange | Client CPU, ms | Server CPU, ms |
| --- | --- | --- |
| P-384 | 5.4 (5.1–5.6) | 5.5 (5.1–5.9) |
| X25519, now always selected | 1.2 (1.2–1.5) | 1.5 (1.5–1.9) |

Resumption was not built. It would let a peer skip the certificate check, and a ticket would use the first nonces of
the traffic key before the record layer takes over.

A host with 100 volumes then still took up to 1.3 s to serve. On a faster machine it took 0.47–0.61 s, of which the one
connector thread worked for 0.32–0.47 s. A handshake costs 0.8–1.2 ms in the host and 1.4–1.6 ms in the server. Without sockets
it costs 0.7 ms per side, of which 0.27 ms is elliptic-curve arithmetic and 0.14 ms certificate decoding.

| Option | Result |
| --- | --- |
| An OpenSSL provider that hides the unused decoders | 0.56–0.66 ms per side instead of 0.67–0.78 ms. Rejected: more security-relevant code for 0.13 ms. |
| Resumption | Not built. A restarted host or server has no sessions, and a host's replicas rarely share a server. |
| Two; three connector threads, round-robin | 0.41–0.43 s; 0.34–0.38 s. Three cost a host with 15 volumes 3 MB, near its limit of 64 MB. |
| **Three, where the next is used only beyond 64 waiting connections** | 0.33–0.45 s in nine restarts, and no more memory with 15 volumes. |
