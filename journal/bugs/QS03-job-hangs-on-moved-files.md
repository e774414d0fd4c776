# QS3: a recursive job hung on 129 files that had been moved in from another shard

**Found by:** an independent, model-run test, with random renames in a tree. Release cba6541 has it too.

**How it showed:** After `mv incoming/* results/` between shards, `migrate --recursive --wait` never returned. The job had 0 files and no reason, and `status` said `ok`.

**Cause:** A visit takes up to 256 files, and stores those of one other shard as one forward. The sender stopped before a request would exceed 128 inodes, so it never sent that forward, or any later one.

**Fix:** A request always takes its first forward. That also frees a job that is stuck now.

**Test:** `tests/regressions/jobs/test_large_forward.py`.
