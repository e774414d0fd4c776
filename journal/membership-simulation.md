# Changes of membership in the simulator

**Problem.** Three of the worst bugs of release cba6541 (CN1, CN3 and CN4) needed `meta add`, `remove` or `shards`. The shard
simulator had three fixed replicas, and the history check made no such change. On real processes, CN1 without a fault took
several rounds of 10 s and showed in 2 of 9 runs.

| Option | Outcome |
|---|---|
| A model of the map follower on the simulated Raft engines | Not built: two of the three bugs were in the follower itself |
| The real follower, rewritten with callbacks | Not built: it makes up to seven dependent calls in one step |
| The real follower on a fiber | Chosen. It only had to leave its thread, files and one future behind (`MembershipFollower`) |

A run takes about 0.2 s of CPU. It starts with one or three of five nodes, and takes ten random steps. Removals aim at a founder or a
node that has just become a voter, and one node returns to old copies of its disk.

| Switched off | Violation | Time to the first seed, on a loaded machine |
|---|---|---|
| The founding ID in the map | Two groups serve one shard (CN1) | 1 s |
| Cancelled moves in the map | A voter leaves the map (CN4) | 2 s |
| The list of nodes outside the `data_dir` | A confirmed file is missing (CN3) | 12 s |
| Nothing | None in 400 seeds | |

**Not covered.** The simulation has no forced recovery, and restores a disk only while every group has three voters. The history check
adds and removes a node and adds a shard, but makes no forced recovery and does not compare the replicas' stores.
