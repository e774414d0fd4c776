# DR2: one large command stopped the backup

**Found by.** An independent, model-run test.

**Symptom.** After the truncation of a file with 1.15 million staged extents under a snapshot, every round of the archiver failed with "frame has a message of 71185787
bytes", and no shard's restore point advanced.

**Cause.** `read_changes` never split a command's change record, and a reply may have at most 64 MiB.

**Fix.** A record of over 16 MiB is sent in parts. The archiver joins them before it advances its cursor, so an archive still holds whole commands. The stored
format has not changed, so a backup that is already stuck resumes once the metadata nodes and the archiver are upgraded.

**Test.** `tests/regressions/scale/test_large_change_record.py`.

**Cost.** The leader reads the whole record for each part.

**Remaining.** The command itself is still unbounded, and stalls its shard while it is applied.
