# R48: an overwrite was dropped with a write past the quota

**Found by.** An independent model-run test of the client.

**Symptom.** `fsync` gave `EDQUOT`, and the overwrite was not saved.

**Cause.** Both shared a commit, which was dropped whole.

**Fix.** After `EDQUOT`, batches commit singly. The mount reads the extents under a refused batch, and
saves the writes that lie wholly within them.

**Failed attempts.** Bisection cost a refused commit for each step, so it stopped at 16 ranges, and it
could not split a range (XC2, XC3). Saving every byte within the extents tore a write that crosses the
end of the file, which five cases of `tests/integration/test_write_back.py` showed.

**Limit.** Where a refused write has replaced an unsaved overwrite, its bytes are saved, as after a
short write.

**Test.** `tests/regressions/data/test_overwrite_at_quota.py`.

**Cost.** Reasoned: 16 bytes for each unsaved write. A refused batch costs layout queries and a second
upload.
