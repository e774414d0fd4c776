# What a migrated byte costs between hosts

## Problem

`bench.site --profile cores --steps alone` migrates mirror → 6+3 at about 2,400 MB/s and 8 CPU seconds for each GB. The targets are 4,000 MB/s and 4.
The 20 storage cores are saturated, so both targets ask for the same thing. [Memory passes](memory-passes.md) and [TLS records](tls-records.md) have the earlier work.

## Counts for each logical MiB

Passes over the bytes, counted in the code. The migrator runs on the source's host, and sends 1.5 bytes for each byte over TLS.

| Stage | Passes | MiB touched |
|---|---|--:|
| Source | Copy from tmpfs; copy from the local socket; CRC | 3 |
| Encoder | CRC of data and parity; coding | 2.5 |
| Sending | OpenSSL's copy; cipher; the BIO's copy; zeroing of socket pages; copy into them | 7.5 |
| Receiving | Copy from the socket; cipher; OpenSSL's copy; CRC | 6 |
| Destination | Zeroing of tmpfs pages; copy into them | 3 |

System calls and wake-ups of the transfer, worker and disk threads, from tracepoints, in one run of 2 GiB on a busy machine:

| | All calls | `read` | `sendmsg` | `epoll_wait` | `futex` | `epoll_ctl` | Wake-ups | Context switches |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Default | 182 | 62 | 28 | 17 | 14 | 12 | 20 | 24 |
| With the TLS changes below | 169 | 59 | 26 | 15 | 12 | 11 | 18 | 25 |

## Options

One binary read its parameters from a shared file, so one site could alternate between them. Each figure is a migration of the same 6 GiB on an idle machine with 32 EPYC cores,
under `perf record`, and includes the deletion of the old copies. The machine's first two migrations, with the defaults, cost 15.5 and 10.8, and are left out: they touched its memory for the first time.
A timeout ended the series before its final verification of the bytes.

The **TLS changes** are five. OpenSSL keeps its buffers within a large frame. A thread reuses its ciphertext buffer. One call decrypts up to 128 KiB.
`SO_RCVLOWAT` allows for one buffered record instead of 128 KiB. A reply's pages are not populated in advance.

| Option | MB/s | CPU s/GB |
|---|---|---|
| **Default** | 2,342; 2,541 | 8.81; 8.58 |
| TLS changes | 2,258; 2,303; 2,372 | 9.35; 9.17; 8.80 |
| Those, with reads and appends of 1 MiB instead of 4, and two reads ahead instead of three | 2,293; 2,344; 2,539 | 9.23; 9.03; 8.42 |
| The same with 512 KiB | 2,329; 2,235 | 9.14; 9.33 |
| TLS changes, and 2 ms instead of 150 µs between the yields of an idle-class thread | 2,487; 2,406 | 8.53; 8.96 |
| All of these at 1 MiB, with TLS batches and read-ahead twice as large, and no time limit on a connection's turn | 2,487; 2,529 | 8.45; 8.43 |

The costs fall during the series, so only neighbors compare. **None was kept.** The last row gains about 3%, which is close to the drift, and it needs the rarer yields, which would endanger jobs' latency.
Small transfers remove the page faults of new buffers, 0.26 → 0.05 s/GB, but cost a real device more requests. I had expected them to keep the bytes in the caches.
They do not: the cipher, the copies and the CRC cost the same at every size.

## Why 4 is out of reach here

The profile of the second row:

| Part | CPU s/GB |
|---|--:|
| tmpfs: write 1.15, read 0.35, delete 0.56 | 2.06 |
| OpenSSL: cipher 1.33, records 0.18; `memcpy`, which is mostly its copies and the BIO's, 0.55 | 2.06 |
| Sockets: receive 0.59, the switch and TCP input 0.67, `splice` 0.27 | 1.53 |
| Other kernel work. The TLS sends are about half of it | 1.60 |
| CRC32C 0.48, coding 0.11 | 0.59 |
| Page faults and unmapping | 0.26 |
| Other user code, including the libraries and the mounts and metadata nodes | 1.05 |
| Total | 9.15 |

tmpfs, OpenSSL and the sockets, with the sends, take about 6.4 of them. The changes below would remove about 1 in all. On a real host, DMA replaces tmpfs and a network card the switch,
which would leave about 6 (an extrapolation). Reaching 4 then needs a cipher with VAES or in the network card, without OpenSSL's copies.

## What remains

None of these was built; the gains are estimates from the profile.

| Change | s/GB |
|---|--:|
| A migrator reads a local depot's bytes from shared memory instead of a socket | 0.6 |
| Ciphertext goes to the socket by `vmsplice`, and stays allocated until the peer has acknowledged it | 0.3 |
| The encoder reuses the source's block checksums where blocks stay aligned | 0.1 |
