# K39: a rollback of shard 0 restores old keys and rules

**Found by:** the project's own earlier review, which listed it as a known limit.

**How it showed:** After a restore, the backup's rules and capability key apply again.

**Cause:** They are part of shard 0's state.

**Fix:** None, because it breaks no promise. The manual lists rules, jobs and key rotations as changes to
repeat, and the rollback is reported as critical. Settings whose every copy is gone cannot be restored. R23
closed one gap here: settings made at format version 1 were never saved.

**Attempts and cost:** [J18](J18-rotation-lost-in-rollback.md) later restored both.
