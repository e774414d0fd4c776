# Cross-shard commit

## Problem

New directories are spread over shards, so mkdir and rmdir usually span two, and a rename can span
five: two parents, two inodes and the rename lock. Any leader may die at any step, and requests may be
lost, repeated or late. A log commit dominates the latency, so the cost is the number of sequential
commits.

## Options

Only the last was built; the counts of the others are reasoned.

| Option | Commits for mkdir | Why not |
|---|---|---|
| Textbook two-phase commit: begin, prepare, decide, finish | 4 | Needs inode locks, and a prepared state for rmdir |
| Hand out inode IDs in advance; create the inode and the entry in parallel | 2 | A second protocol for one operation, with its own recovery |
| Read first, then prepare all shards in parallel | 4, for any number of shards | Adds validation and retries; gains only from four shards up |
| **Pass one record from shard to shard; the last voter decides** | 3 | Chosen |

Each operation has at most one check on an inode that can fail: quota, link limit or emptiness. With
that check last, inodes need no locks, and an rmdir is never prepared: it is decided on the
directory's own shard, which refuses new entries from that commit on. The single-shard path is the
same code with no hop.

For late requests, a low-water mark per coordinator was the first idea. One transaction that waits for
a dead shard would hold the mark and let records pile up everywhere. Slots, as in NFSv4.1 sessions,
bound the records with no collection at all.

Ordered locking would avoid aborts, but the coordinator could then not lock its own entry in the first
commit, and rmdir's wait for names inside the directory has no place in the order. Wait-die needs only
a timestamp in the lock.

## Measurements

Median latency of sequential calls through one mount: 4 shards, 3 metadata nodes on one disk, synced
log, no throttle. One run, on a shared machine with a load average of 40, so only the ratios count.

| Operation | Calls | One shard | Two shards |
|---|---|---|---|
| mkdir | 75, 225 | 3.5 ms | 7.8 ms |
| File rename | 300, 225 | 2.5 ms | 8.3 ms |
| unlink | 225 | | 8.0 ms |

Moving a directory to another parent took 36 ms (224 calls, up to four shards). These renames are
serialized over the whole cluster. If they ever matter, the finish hops can run in parallel, and the
reply need not wait for the rename lock's release.

## A wrong guess

Dropping a file's link cannot fail, so at first unlink removed the name in its first commit and
lowered a remote link count afterwards. A link of that file to the same name could then succeed in
between, which fits neither order of the two calls. The model test did not find it in 1,500 seeds of
1,000 batches; reading the stages did, and a directed test confirmed it. The inode's shard now decides
every removal, while the name is still locked. Unlink still takes three commits.

## Directory entries

Sequential cookies need a second key per entry and a counter, and a program that renames each entry
it lists never reaches the end. Keys by name hash need one put, at the price of inode reads in random
order during a listing. This was reasoned, not measured.
