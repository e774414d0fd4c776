# R59: `link` gives `ENOENT` for an existing file

**Found by.** An independent model-run check of recorded histories.

**Symptom.** 6% to 17% of `link` calls failed while another name of the file was being removed.

**Cause.** A reply carried the lowered link count before the kernel applied the UNLINK reply and lowered
it again, to 0.

**Fix.** `LinkRemovals` keeps the old count in replies during an unlink or a replacing rename. After its
reply, other requests wait until the file's lock is free, for at most 250 ms.

**Test.** `tests/regressions/names/test_link_during_unlink.py`.

**Cost.** Reasoned: a removal first looks the name up, which is a round trip if it is not cached. A file
with several links costs one more call of the mount on itself.
