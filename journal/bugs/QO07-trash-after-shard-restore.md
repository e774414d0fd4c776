# QO7: after a restore of one shard, `rm` bypassed the trash

**Found by:** an independent, model-run test. Release cba6541 has it too.

**How it showed:** The cluster's first `trash enable` followed the restore point of shard 2. After that shard's restore or recovery, `trash show` named the period, but `rm` deleted a file there for good.

**Cause:** The shard had lost `start_trash`, and so accepted a removal without a period. A new mount learns of the trash only from that refusal.

**Fix:** If any shard has started the trash, the namespace repair starts it on the others, while removals are still frozen. It needs format version 5, as earlier nodes accept the command only from mounts.

**Test:** `tests/regressions/retention/test_trash_after_shard_restore.py`.

One of 94 runs of its first case timed out in the setup: `meta resume-reclamation` printed that the restarted replicas of the restored shard waited for their nodes, and did not end within 120 s. The machine's load average
was about 400, and the logs were not kept. The cause is unknown.
