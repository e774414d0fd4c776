# J57: a paused job's removal log has no bound

**Found by:** a model-run review of the journal. Not reproduced.

**Cause:** A job whose tree keeps changing makes all shards log the entries that leave directories, until it ends. The log has one record for each pair of a directory and a child, and omits deleted local files and
local inodes from after the seal. Two things still grow while the job is paused:

| Case | Why it is logged |
|---|---|
| A child on another shard, as from `mkdir` and `rmdir` in an old directory | Its ID does not tell whether it is newer than the seal |
| Any directory, if the pause began in the two waves between the start of logging and the seal | The shard has no seal yet |

**Not fixed.** These designs were considered, and none was built:

| Design | Obstacle |
|---|---|
| Mark a remote entry that is added after the seal, and erase the mark at its removal | A later job needs those entries, so a mark must be compared with the latest seal's log index, which no queue stores. It leaves the second case |
| Omit a removed directory that has no records of its own | Covers both cases for `rmdir`, but only the child's shard knows that. It needs a new field in the transaction |
| Stop logging during a pause, and scan again afterwards | Stamped directories are not scanned twice, so a resumed job would miss moved files |

The second is the one to build.
