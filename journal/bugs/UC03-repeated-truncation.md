# UC3: a truncation was applied twice after an eviction

**Found by.** An independent model-run test of the metadata core.

**Symptom.** A mount was cut off between a truncation's commit and its reply. Another mount saw the empty file and synced new bytes.
After the partition, the call truncated again and succeeded. Setting the policy attribute did the same.

**Cause.** The end of the session gave `ESTALE`, after which the kernel repeats a call that takes a path. Only namespace commands avoided that.

**Fix.** `truncate`, `open` with `O_TRUNC` or `O_CREAT`, and the policy attribute give `EIO` too.

**Test.** `tests/regressions/mount/test_change_across_eviction.py`.

**Cost.** Such a call also fails if it had not taken effect.
