# Isolating the owners of jobs

**Problem.** Four users could take all 256 slots, after which the mount retried root's request in
silence for 60 s. Queues took turns, so 64 jobs got 64 shares. Any 256 jobs erased an outcome that a
command was waiting for. An owner could undo root's pause or limit.

Slots, copy orders and history records are now divided by owner. Turns by owner were not enough,
because orders differ in size by a factor of 40, so the share is counted in bytes.

## Root's pause and limit

An owner had five routes: `resume` or `limit`; cancel and restart; a second job; `policy set`; and
superseding the job, whose remaining tasks then ignored the pause. The options were compared by reasoning only.

| Option | Drawback |
|---|---|
| Refuse `resume`, `limit` and `cancel` | Leaves three routes, and an owner cannot stop a mistaken job |
| The user's later jobs inherit the restriction | Stops unrelated work, and leaves `policy set` |
| **Hold the inodes that the job has stamped** | Chosen. Files that the scan has not reached are not held |

A sixth route was found afterwards: each change of the limit cleared the queue's wait, so alternating
between two permitted limits started an order every time. The wait is now rescaled.

## Figures

Finished files were found files less tasks, so a cancelled job claimed the files whose tasks it had
dropped. Counters were copied at the job's end, although a failed job's tasks go on, and the reply to
`job pause` showed zeros. Shards now count dropped and deleted files, and keep their counters until shard 0 has
stored them.

An exact backlog would need a record for each file across queues, written by every task. The leader
instead corrects the figure for the files that it has loaded, which adds nothing to a swap.
