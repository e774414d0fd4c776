# UC4: one `open` creates its file twice

**Found by.** An independent model-run test of the core.

**Symptom.** A mount was paused after its create had committed, and another mount removed or replaced the file. The name then came back, or
`O_TRUNC` emptied the synced replacement.

**Cause.** The resumed mount allowed the inode's deletion before it had opened it. It took the `ESTALE` for a lost race, and began again.

**Fix.** A report of unlinked inodes waits for the mount's earlier creates on that shard. A create that has committed is never repeated.

**Option rejected by reasoning.** Waiting without a timeout: a create that exceeds a quota itself waits for those deletions.

**Mistake (WD3).** The first timeout was 0.5 s. An independent model-run retest got `EIO` from 6 of 12 creates whose replies waited for a third,
paused mount. It is now 3.6 s, and 0.3 s only during this mount's quota refresh.

**Test.** The two with a paused mount in `tests/regressions/names/test_job_claims.py`.

**Cost.** Reasoned: a slow create delays its mount's reports once, for up to that timeout. If its file is deleted after that, the `open` gives `EIO`.
