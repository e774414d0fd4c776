# M2: another user's `syncfs` took the report

**Found by.** An independent model-run test of the mount's fixes.

**Symptom.** `write` and `syncfs` succeeded on a descriptor whose bytes were lost.

**Cause.** K8's fix had one count of reports for the mount. Linux has one for each descriptor, but SYNCFS
names none.

**Fix.** `syncfs` also fails while its user has a writable handle that was open at a loss and has received
no error. A loss whose handles are all closed still fails only the first `syncfs`, and that file's next
`fsync`. That `syncfs` may be another user's, as with Linux's one error per superblock.

**Test.** `tests/regressions/mount/test_syncfs.py`.

**Cost.** A pass over the open files for each call (reasoned).
