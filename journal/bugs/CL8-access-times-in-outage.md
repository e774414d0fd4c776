# CL8: one unavailable shard held back all access times

**Found by.** An independent, model-run test.

**Symptom.** While one shard had no majority, reads of files on the others did not update their access times.

**Cause.** One thread saved for the shards in turn, and its call waited for the shard without a timeout.

**Fix.** Each shard's save is a task of its own. A timeout would have lost the updates of the unavailable shard.

**Test.** `tests/regressions/mount/test_access_times_in_outage.py`.

**Cost.** A thread for each shard whose save is in progress.
