# Encrypting datagrams and transfers

## Problem

Datagrams had a SipHash tag and a clear payload, so positions and admission tokens could be read between machines. SipHash needs no nonce. Every AEAD does, and pair keys
outlive a process: both ends share one, and it is the same after a restart, a `restore` or a clock that was set back.

## The cipher

Nanoseconds to seal one datagram with its 28-byte header, the best of 7 runs on one core of an AMD EPYC:

| Payload bytes | 40 | 100 | 400 | 1,380 | |
|---|---|---|---|---|---|
| SipHash-2-4-128, as before | 36 | 57 | 145 | 463 | No encryption |
| libsodium ChaCha20-Poly1305 | 441 | 637 | 1,217 | 1,788 | 11 times the cost at typical sizes |
| libsodium XChaCha20-Poly1305 | 549 | 728 | 1,230 | 1,802 | |
| libsodium AES-256-GCM | 186 | 244 | 349 | 929 | Version 1.0.18 has it only with AES-NI |
| OpenSSL AES-128-GCM, key expanded before | 216 | 308 | 262 | 540 | Each of 1,400 processes would relocate libcrypto |
| **Nettle AES-128-GCM, key expanded before** | 79 | 100 | 221 | 712 | Portable, and small enough to link statically |
| **The same, expanding the key** | 162 | 246 | 377 | 767 | |

An expanded key takes 4 KiB, so `Cipher` keeps only the last one. `socket_benchmark` measures both ends together: 0.30 to 0.51 us for 100 bytes and 0.75 to 0.99 us for 600, beside
4.4 to 5.7 us for the system calls of a datagram of 600 bytes. Encrypting only between machines would save that, but need two formats.

## The nonce

| Option | Outcome |
|---|---|
| The sequence number and the sender | No further bytes, but it starts at the wall clock. One repeat reveals GCM's authentication key |
| A stored counter | Goes back with a disk, and access nodes have no disk |
| A random nonce for each datagram | A call of the generator each time, and safe for only 2^32 datagrams of a key |
| **A counter from a random 96-bit start in each process** | Two processes that send n datagrams each overlap with probability 2n / 2^96. It costs 12 bytes |

A rotation needs nothing new, since the counter is independent of the key. The launchers' datagrams have a clear first byte, because one ciphertext in 256 would look like a bundle.

## The resulting design

### Checks on receipt

The checks run in this order. A datagram that fails one is counted, and never reaches the node.

| Counter | Rejects |
|---|---|
| `transport_malformed_total` | A wrong length, version or role |
| `transport_forged_total` | A path that does not lead through this node, a sender without a pair key, or a wrong tag |
| `transport_out_of_window_total` | An arrival time over 5 s ahead, or before the restart of this node |
| `transport_replayed_total` | A sequence number already seen from this sender |
| `transport_rate_limited_total` | More than 100,000 datagrams per second from one sender, after a burst of 50,000 |
| `transport_queue_drops_total` | More than 65,536 waiting messages, or 32,768 from one source. A controller has a second such queue for controllers and gateways, and serves it first |

The replay filter accepts a delayed datagram of any age once. A restarted node has an empty filter, so it rejects arrival
times before its restart, which assumes that the machine's clock was not set back. The promises do not depend on the filter:
the `replay` fault bypasses it.

### Between launchers

A [bundle](../docs/scaling.md#bundles) is the byte `0xb1` followed by entries of a `u32` IPv4 address, a `u16` port, a `u16` size and
one datagram. Bundles are not encrypted or authenticated; the datagrams in them are. A launcher forwards bundles from the network only
to itself and its own nodes, and those from its loopback interface only to the hosts of the run. The launchers' own
datagrams are the byte `0xc1`, an encrypted message, the nonce and the tag.

The launchers of `up` call each other over TCP, on the same port, for commands that cover the cluster. A request cannot be replayed, and is sent only once both
ends have shown a common key. Whoever has the key file can thus operate every machine, and read its backup.

The frames of `--collect` are encrypted with a key chain derived from the run key. Keys and
data directories are not sent. A connection without the key [yields its slot](bugs/silent-peers-block-collect.md).
