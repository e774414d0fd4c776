# Commits that outlive their writer

**Problem.** A commit named a data version only until its file had one refusal. A proxy that held such a commit until after its mount's death made it replace a
rerun's synced bytes in 3 of 3 runs ([J14](bugs/J14-delayed-commit.md)). An aborted mount and a killed `io_uring` writer did the same without any delay in the network
([SP1](bugs/SP01-commit-after-abort.md), [CL7](bugs/CL07-killed-ring-writer.md)).

**Rule.** A mount reads a data version, then checks that the writer is alive, and then commits on the condition of that version. Whatever a successor changes is later than that version.
The open question was how several live writers of one file still make progress. Only the last option was built; the others were rejected by reasoning.

| Option | Result |
|---|---|
| Always require the exact version | One of N writers wins each round, so N commits cost N² log entries, also for disjoint ranges and appends |
| A deadline from the mount's cache lease | The successor's `fsync` waits for that lease, but its commit is applied first, and is still overwritten |
| A time tolerance that doubles, as for resizes | On a slow network it grows to seconds, and a successor within it is overwritten |
| A ticket from the leader before each contended commit, and proposals in ticket order | Exact for appends too, but one more round trip for each commit, and every writer waits for the slowest |
| **Allow changes of other bytes; after two refusals, take a turn through an intent** | Chosen. The shard already records each change's ranges. Only writers of the same bytes wait for each other |

A resize always refuses the commit, so a late one cannot extend a truncated file. A file that is no longer contended returns to the exact version after one commit.

**Wrong guesses.** The first version left the contended state whenever a commit met no change, which a repeated commit usually does. It also took the next version from the mount's
newest record, which after a shard's rollback would never match.

**Cost.** Four mounts each repeat a write of 100 bytes and `fsync`, for 3 s. Three alternating runs, with the whole cluster on 4 cores of a loaded machine and on tmpfs; the request counts are the reliable part.

| Writes | cba6541, per second | Now, per second | Commit requests for each `fsync`, before and now |
|---|---|---|---|
| To a file of its own | 797, 854, 1,027 | 1,078, 1,093, 1,008 | 1.00, 1.00 |
| Appends to one file | 404, 330, 395 | 514, 350, 356 | 1.00, 1.22 |
| Disjoint ranges of one file | 473, 405, 490 | 440, 449, 412 | 1.00, 1.20 |
| The same bytes | 603, 645, 578 | 328, 435, 430 | 1.00, 2.44 |

The slowest mount had at least 97% of an equal share in every run. Before metadata version 5, every writer of a shared file is in the last case.
