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

**Given up:** zeros while two mounts keep truncating and extending the file, and stalls of 1 to 3 s. Three runs of the
stress test had zeros in 1,972 of 21 million calls with the second fix, and one in 1,081 of 2.2 million without it;
17f7a9b has them in 50 to 75%. Some cannot be prevented: `filemap_splice_read` takes a page first and reads the size
afterwards, and the same test on ext4 had zeros in 5 of 3.7 million calls.

**Further attempt.** In three runs of 25 s, each sampled reply with zeros had them up to the end of a page, as the padding of a former
last page would. The return of an append raises the kernel's size from its old one, so a short fill was made to wait until each
write with a later end had returned, and read-ahead failed instead of waiting. That left 7 distinct replies with zeros in 1,044 changes, against 40 in 3,741, and
quadrupled the writers' stalls of 1 s. It was undone. A fill for `sendfile` whose walk times out now gives `EIO` too.

**Test.** `tests/regressions/mappings/test_sendfile_during_appends.py` and `test_calls_beside_truncation.py`; an
expected failure in `test_blocked_drops.py`.

**Cost.** `stat` can wait for a drop (reasoned). Those runs had 16 calls with `EIO`.
