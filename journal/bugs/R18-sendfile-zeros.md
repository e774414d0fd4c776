# R18: `sendfile` returned zeros from a shared log

**Found by.** An independent model-run history check.

**Symptom.** A follower of a log with three or more appending mounts read zeros.

**Cause.** A probe gave the kernel a newer size than its last page had.

**Fix.** Every reply for a file with pages first validates them against its own record. A fill that ends early
waits until the kernel's size is that small.

**Second fix.** An append dropped pages only from the kernel's size, which can precede another mount's truncation, so
the old last page stayed and showed zeros for the appended bytes. It now drops from the known size. And the end of
this mount's truncation waits for a page that is being filled, while the kernel ignores smaller sizes. After 1 s that
fill returned padding; for `sendfile`, `splice` and `copy_file_range` it now fails with `EIO`.

**Failed attempts.** Limiting sizes from older records, and validating before a truncation's reply, did not end the
zeros. Treating an append's reply past the file's end as a forced reply left 90 to 140 calls in 3.5 million with zeros.
Also dropping the last page before each reply that lowers the size, which zeroes that page even inside `sendfile`'s pipe,
gave none in 750,000. But the writers were ten times slower, and one of two runs hung in a truncation for a reason that
was not found. Both were undone.

**Given up:** zeros while two mounts keep truncating and extending the file. Three runs of the
stress test had zeros in 1,972 of 21 million calls with the second fix, and one in 1,081 of 2.2 million without it;
17f7a9b has them in 50 to 75%. Some cannot be prevented: `filemap_splice_read` takes a page first and reads the size
afterwards, and the same test on ext4 had zeros in 5 of 3.7 million calls.

**Further attempt.** In three runs of 25 s, each sampled reply with zeros had them up to the end of a page, as the padding of a former
last page would. The return of an append raises the kernel's size from its old one, so a short fill was made to wait until each
write with a later end had returned, and read-ahead failed instead of waiting. That left 7 distinct replies with zeros in 1,044 changes, against 40 in 3,741, and
quadrupled the writers' stalls of 1 s. It was undone. A fill for `sendfile` whose walk times out now gives `EIO` too.

**Third fix, for `EIO` and the stalls.** A trace showed one cycle behind both, in cba6541 too. After the reply to a truncation, `fuse_do_setattr` locks the pages while
`FUSE_I_SIZE_UNSTABLE` is still set. If another mount truncated the file in that interval, a fill found an earlier end and waited for a smaller size, which the kernel ignored until it had
that fill's page. The fill can only fail or return padding then, so the mount now avoids the state. Its reply waits for the intents that other mounts have announced, and it acknowledges a
later intent to truncate only once the call has returned. Both waits are bounded, by 2 s and 500 ms; beyond those, `EIO` is possible again. By reasoning, so it is after `fallocate` and
`copy_file_range`, whose replies set no size.

A second stall of 1 s appeared once in 60 s. An append's return waited for a fill's page, and each of that fill's walks raised the size again, and so waited for the same page. A finished raise now counts as the write's.

| Stress test, on 2 shared cores and tmpfs | Time | `EIO` | Writers' stalls over 0.8 s | Writers' calls in 10 s |
|---|--:|--:|--:|--:|
| cba6541 | 30 s | 5 | 12 | 560 |
| Before the third fix | 30 s | 8 | 10 | 430 |
| With both changes | 70 s | 0 | 0 | 860 |
| The same, beside 8 busy processes | 60 s | 0 | 0 | 910 |

Zeros remain, in 1 to 8 distinct replies in 10 s. Of two that were traced, one followed an append's return ([CR1](CR01-cached-read-of-zeros.md)), and one a smaller size that zeroed a page in the pipe.
A kernel whose `fuse_splice_read` calls `copy_splice_read` for direct handles, as Debian's 6.12.124 does, should have neither in `sendfile` (read, not run).

**Test.** `tests/regressions/mappings/test_sendfile_during_appends.py` and `test_calls_beside_truncation.py`;
`test_blocked_drops.py`, with an expected failure for the zeros. No test shows the second stall.

**Cost.** `stat` can wait for a drop (reasoned). A truncation of a file with a readable handle can wait for another mount's.
