# S6: concurrent truncations of many dirty pages gave `EINTR` (partly open)

**Found by.** An independent model-run retest of the fix for [G3](G03-truncation-deadlock.md).

**Symptom.** With 8 MiB dirty on each of two mounts, about 2 of 81 rounds failed after 3 s, without a signal.

**Cause.** That fix passes at most 128 blocked notifications of a file, since each keeps a thread.

**Fix.** In the `security.capability` request that precedes a truncation, the mount writes the dirty pages back with
`sync_file_range`.

**Failed attempt.** The first version was undone. It consumed the kernel's write-back error
([G8](G08-consumed-write-back-error.md)), and waited without a timeout for a pool whose threads can all be waiting
for the caller's inode lock. The wait now ends after 3 s.

An independent model-run retest then found that stores into holes which a truncation discards were refused by a quota,
and failed the handle. So a file with holes is written back only if another mount has changed it since it was opened
(`test_truncation_discards_stores_past_a_quota`). In such a shared file, that `EDQUOT` remains.

**Given up:** the first concurrent truncations of a sparse file, and pages that other threads dirty again before the SETATTR. With such threads on both mounts, one of seven
runs still had an `EINTR`. `fuse_page_mkwrite` sends no request, so the mount cannot hold those stores back, and
`fuse_do_setattr` blocks their write-back until its reply. A successful reply would precede the other mount's drop.

**Test.** `test_two_mounts_truncate_*` in `tests/regressions/mappings/test_blocked_drops.py`, with one expected failure.

**Cost.** A truncation of a mapped file first waits for its write-back (not measured).
