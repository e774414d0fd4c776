# What separate machines showed

`docs/scaling.md` has the figures and the set-up. This entry lists what broke or misled at each size.

| Size | Observation | Cause | Action |
|---|---|---|---|
| 16 hosts | `exnode status` warned that every empty tier was nearly full | It compared free space with the size of a file system that other data had filled | The warning uses the depot's own bytes |
| 16 hosts | Under saturating writes, each mount judged 5 to 20 appends stalled per GiB and sent them again | A saturated 2-core host is silent for longer than the 250 ms threshold | Left. It costs bandwidth but no error, and a longer threshold would break the 0.5 s stall target |
| 16 hosts, power loss | Twice in 13,560 reads, a read at the end of a file missed an extension that another mount had saved 140 ms earlier (P2) | The kernel drops an attribute reply that races with another change to the inode, and keeps its old size | Fixed in the mount; see `kernel-caching.md`. Clock skew was the first guess, but it measured 13 ms |
| 16 hosts, power loss | One killed mount never exited, and its users hung | Its watchdog was killed at the same moment, while an invalidation waited in the kernel for a page that a pending read had locked | The kernel offers no way out but an abort. `umount -f` does that, and the runbook says so |
| 16 hosts, power loss | After a restart, depots logged damaged allocations, once three copies of one segment; no read failed | Journal replay recreated an allocation that was already released, without the large appends that had bypassed the journal, and a reader with a stale layout met the hole. It first looked like lost data | Replay drops such an allocation. A unit test reproduced the same checksum error |
| 16 hosts, power loss | A buffered read returned zeros for 80 kB that another mount had appended | A concurrent `stat` raised the kernel's size while the READ was in flight | Fixed in the mount; see `history-check.md` |
| 128 hosts, one 200 GB file | 21 of 127 migrators copied nothing, and the busiest copied five times the median | Inferred from the code: the space budget makes claims scarce, polls time out and return in a stable order, and the oldest poll was served | A claim goes to the migrator that has waited longest for one |
| 128 hosts | Rebalancing logged 414 failed claims within 20 s while a tier emptied | It excludes all depots but its targets, and placement then failed | Left; nothing was moved or weakened |
| 128 hosts | Migration reached 52% of linear | Not found. Candidates: the tail of a 40 s run, the service's shared network, and the per-shard space budget on 24 GB disks | Open |

The first swap run gave no result: it verified 1.6 million small files before it printed anything, and
hit its time limit. The benchmark now prints its figures first.
