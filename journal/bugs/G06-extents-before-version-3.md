# G6: a mapped array became a million extents before format version 3

**Found by.** An independent model-run retest of the fixes for R10 to R20, K1 and K2, which caused it.

**Symptom.** 4 MiB of 8-byte counters gave 1,048,576 extents.

**Cause.** Without conditional commits, only the changed bytes were written.

**Failed attempt.** A page with over 8 runs of stores also wrote its gaps of under 8 bytes. That
[lost stores](S03-joined-gaps.md), and was undone.

**Fix.** A page of a file with an `O_RDWR` handle is filled only once the metadata is at version 3. The documented order
upgrades the mounts last, and so never waits.

**Test.** `tests/regressions/mappings/test_mapping_during_upgrade.py`.

**Cost.** On a mount that is upgraded too early, mappings and `sendfile` of such files wait, with a warning in its log.
