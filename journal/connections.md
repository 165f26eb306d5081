# Authenticating nodes, agents and clients

## The problem

A cluster runs whatever it is sent. Nodes are users' programs, up to 1,000 a run, so their side must be light, and a
handshake cheap. Agents and clients need to know *who* is calling.

## Nodes: a challenge on loopback, TLS elsewhere

The nodes of a run share one secret. rustls has no interface for pre-shared keys, and Noise through `snow` is unaudited,
so both ends derive one Ed25519 key from the secret and accept only that raw public key. The greeting (who calls whom, in
which epoch) comes before TLS, so that junk is refused for the price of one hash. The first sketch derived one key for the
whole run. A relay could then have joined one connection's greeting to another's TLS session, so the key is derived
from the greeting and both nonces.

Measured with `crates/wire/examples/streams.rs` (since deleted), in the dev profile, on a 32-core machine shared with other builds (load
average 4 to 120, so the rates are rough):

| | a handshake | one stream of 2 MiB writes |
| --- | --- | --- |
| loopback, challenge only | 0.12 to 0.14 ms | 1.9 to 3.4 GB/s |
| TLS, rustls's default key exchange | 2.1 to 2.9 ms | |
| TLS, X25519 | 0.64 to 0.89 ms | |
| TLS, 256 KiB encrypted ahead | | 0.69 and 0.74 GB/s; 513,000 page faults; 10.1 and 10.5 s of CPU |
| TLS, 64 KiB encrypted ahead | | 0.98 and 1.26 GB/s; 1,200 page faults; 6.1 and 8.1 s of CPU |

Two guesses were wrong, and a profile showed both. We assumed that the ring provider prefers X25519, but in rustls
0.23.49 it lists P-384 first. And we assumed that a bigger write batch is faster. rustls allocates each record, and a
batch of 256 KiB was faulted in afresh every time, most likely because freeing it passes glibc's trim threshold.

rustls reads 4 KiB at a time, so there is a 64 KiB buffer beneath it. Without it the rate was the same within the noise
in one trial, and about a quarter lower in another. rustls's unbuffered interface would save a copy on each side. It was not tried,
as 1 GB/s a stream is about a 10 Gbit link.

The TLS handshake reads one record at a time. Otherwise it could swallow the peer's first message, for which an
edge-triggered poll would then wait for ever.

## Agents and clients: certificates that name a role

A certificate carries its role in a URI, and only machines' may act as servers. Host names are not checked: machines
move, and all of them are trusted alike. Dates are checked against a fixed day, so a wrong clock locks nobody out. The
price is that credentials never expire, and there was no revocation until [names could be revoked](revoking.md). Keys are P-256 rather than
Ed25519, so that ordinary HTTPS clients can use the same file.
