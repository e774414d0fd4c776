# Baseline

The tag `baseline`, commit `2a12591`, is the first on which the demonstration, the main job's
integration tests and the benchmark's floors all pass. Later versions are measured against it:

```sh
git worktree add ../baseline baseline && make -C ../baseline configure
cmake --build ../baseline/build/release --target exnode
cp build/release/bin/workload ../baseline/build/release/bin/
EXNODE_BIN_DIR=../baseline/build/release/bin python3 -m bench.live_tiering
```

## Figures

One run of that commit's `python3 -m bench.live_tiering --mebibytes 2048 --small-files 30000 --cycles 1
--idle-seconds 3`: unthrottled, all syncs on, 32 virtual cores and one virtual ext4 disk. Compilers
and other clusters shared the machine (load average 50 to 65), so these are lower bounds.

| | mirror → 6+3 | 6+3 → 10+4 | 10+4 → mirror |
|---|--:|--:|--:|
| 8 × 256 MiB, MB/s (floor: 600) | 678 | 913 | 469 |
| CPU seconds per GB | 6.2 | 6.2 | 11.4 |
| 30,000 × 16 KiB, files/s (floor: 10,000) | 25,338 | 26,345 | 20,212 |
| Heavy-tailed files under jobs, MB/s | 489 | 642 | 398 |
| Worst p99 against idle | 109x | 77x | 129x |
| Longest stall, ms | 3,064 | 2,061 | 3,589 |

An idle depot had 4.2 MB of private memory. Migration back to a mirror writes three bytes for each
one, and stayed below the floor on the shared disk.

The baseline has no pacing. Migration saturates the one disk, each sync of a job waits behind it,
and creates, which the kernel serializes per directory, queue up for seconds.
