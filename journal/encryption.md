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
