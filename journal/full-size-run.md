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

# The second run, at cd20a740

**The question:** do the fixes of SC1 to SC5, which had run with 200 mounts on one machine, hold with 2,000 on separate ones, also through power losses?
The set-up was the same, on new machines: 330 cores for 12 minutes, or 71 core-hours. The median TCP round trip was 3 ms, and its p99 about 70 ms.
The hypervisor stole 2 to 37% of the metadata hosts' time, and up to 59% of a client host's. Latencies are the range over windows of 10 s.

| With 2,000 mounts | cba6541 | cd20a740 | Required | Met |
|---|---|---|---|---|
| All append once to one file, within 3 s of each other (`O_WRONLY`) | Over 208 s | 6.0 s from the first start to the last end; longest call 5.0 s | 10 s | Yes |
| The same within 0.04 s (`O_RDWR`) | | 4.0 s | 10 s | Yes |
| Elections and depots down in those appends | 200; 177 | None; none | None | Yes |
| Other files' calls in those appends | Median 9 to 25 s | Median 0.1 to 1.9 s, and p99 about ten times the usual | p99 within 2x | **No** |
| All read the same 100 files | Median 19 s; 53 `EIO` | Median 21 to 24 s; no error in three rounds | No error | Yes |
| `report_unlinked` for 200 replacing renames a second | 38,000 a second | None | Under 10 for each | Yes |
| Median `stat` at 1,000 calls a second; it makes two lookups | 14 to 31 ms | 10 to 12 ms, and 14 to 16 ms beside renames | Two round trips, 6 ms | **No** |
| `exnode status` | 6 s | 0.3 to 0.4 s, with a warning of an impaired depot | 1 s, no false warning | **Partly** |
| Changes of leader without a fault | | Four times, a node with 25 to 37% stolen time handed over its shards, and got them back within 22 s | None from load | **Unclear** |

| Fault under load | Effect on the jobs |
|---|---|
| Power loss of a storage host and a metadata node, for 14 s | p99 1.0 to 1.4 s; longest call 2.3 s |
| Power loss of all metadata nodes, for 7 s | Longest call 19 s |
| Power loss of 500 mounts | The others' p99 stayed under 0.8 s |

No call failed, and no read was stale. The final audit found every confirmed append and checkpoint of the 2,000 jobs, both shared files had 2,000 distinct records, and all 32 GB were intact.

Migration, before any of the speed changes, took 30 s to 6+3 (1,060 MB/s, or 18 for each host), 65 s to 10+4 through both power losses, and 69 s back to mirror.

The rig's own shared append follows its 100 reads, which spread the mounts over 15 s; its longest call took 4.5 s. That is an easier case than its name says,
so the first two rows come from a separate script that starts all mounts at one time. The `O_WRONLY` round began late and unevenly, because the hosts were still receiving that script.

# The third run, at 31ac2981

**The question:** the second run led to changes of leases, heartbeats and revocation rounds. Do they hold at this size, and do they protect other files' calls?
The set-up was the same, on new machines, for 48 core-hours. One metadata host lost 43% of its time to the hypervisor, and one client host 53%.

| With 2,000 mounts | cd20a740 | 31ac2981 | Met |
|---|---|---|---|
| All append once to one file within 0.04 s: `O_WRONLY`; `O_RDWR` | 6.0 s; 4.0 s | 5.2 s; 5.0 s. No election, and no depot down | Yes |
| Other files' calls meanwhile | Median 0.1 to 1.9 s for 4 to 10 s | Median of `stat` unchanged, and of appends up to 0.4 s. The p99 is 0.7 to 3.2 s for 4 s, about eight times the usual | **No** |
| All read the same 100 files | Median 21 to 24 s | 14 to 15 s, without an error | Yes |
| Median `stat`, with two lookups | 10 to 16 ms | 8 to 12 ms. The round trip was not measured again | **No** |
| `exnode status` | 0.3 to 0.4 s | 0.4 to 0.5 s, and 2.8 s during the shared append. Two of four calls warned of impaired depots, each on one host | **Partly** |
| Changes of leader under the jobs' load, without a fault | 4 handovers | None. There were two while the mounts started and the data was written | Yes |
| Longest call through 7 s without metadata nodes | 19 s | 12.4 s | |
| Longest call through the loss of a storage host and a metadata node; of 500 mounts | 2.3 s; 1.2 s | 2.9 s; 1.3 s | |
| Mirror to 6+3 beside the jobs | 30.3 s | 27.4 s: 1,170 MB/s, or 20 for each host. The target is 50 | **No** |
| 6+3 to 10+4 through the loss of those two hosts | 65 s, with the loss of all metadata nodes | 33.8 s, which ended before that loss | |

None of 235,853 calls failed or was stale. The audit found every confirmed append and checkpoint, 2,000 distinct records in both shared files, and all 32 GB intact.
