# The reference run with 600 depots and 2,000 real mounts

An independent, model-run test made this single run of cba6541 on 107 shared virtual machines. Later runs at this size are compared with it.

| Part | Set-up |
|---|---|
| Metadata | 6 nodes of 8 cores, 24 shards, an archiver, a lease period of 30 s |
| Storage | 60 hosts of 2 cores, each with ten depots on one disk, a migrator and a mount; 32 GB in files of 8 MiB |
| Clients | 40 hosts of 4 cores with 50 mounts each; about 1,000 calls a second in all, closed-loop |
| Network | A user-space tunnel with a round trip of at least 2 ms. CPU steal was 2 to 10% on the median host, and up to 50% on one metadata host |

Latencies are the range over windows of 20 s.

| Phase | Result | Bug |
|---|---|---|
| All mounts start | Each served within 3.7 s | |
| All read the same 100 files of 16 KiB, on mirror | Median 19 s; `EIO` on 53 mounts, with no depot down | SC2 |
| The same on 6+3 | Median 69 s; one `EIO` | SC2 |
| Reads, `stat` and synced appends | `stat`: p50 14 to 31 ms, p99 120 to 1,150 ms. Append: p50 50 to 100 ms. With 131 mounts: 0.5 and 22 ms | SC4 |
| Those, and 180 replacing renames a second | 38,000 `report_unlinked` a second. `stat`: p50 86 to 144 ms without migration | SC3 |
| All append 256 bytes to one file, once | After 208 s, 502 calls were still waiting; the others' median was 140 s. Appends to other files: p50 9 to 25 s. 200 elections, and 177 marks of a healthy depot as down | SC1 |
| `exnode status` under load | 6 s | SC5 |
| `snapshot create` | 2.8 s beside the renames, 0.8 s without | |

| Migration beside those jobs | Seconds | MB/s | Conditions |
|---|--:|--:|---|
| Mirror → 6+3 | 44 | 744 | Renames |
| 6+3 → 10+4 | 53 | 615 | Renames; power loss of a storage host and a metadata node |
| 10+4 → mirror | 67 | 481 | Renames; power loss of all metadata nodes |
| Mirror → 6+3 | About 32 | About 1,000 | Renames |
| 6+3 → mirror | 98 | 330 | Neither renames nor faults; one host had about 20% steal |

Each migrator thus moved 6 to 17 MB/s, less than the latency controller's floor of 20. The hardware's limit was not measured.

| Idle share of the median host's cores | Metadata | Storage | Clients |
|---|--:|--:|--:|
| Mounts without jobs | 78% | 91% | 86% |
| Jobs without renames | 45% | 74% | 68% |
| Those, and 6+3 → mirror | 45% | 44% | 68% |
| The first 30 s of the shared append | 44% | 79% | 65% |

The hosts were mostly waiting, so coordination sets the limit at this size.

No call failed in the three power losses above. After a fourth, of all machines under load, every confirmed append and checkpoint and all 32 GB were
intact, and none of 438,932 calls had returned wrong or stale bytes. The final audit has no verdict: it timed out, since the cluster had not
recovered from the shared append.
