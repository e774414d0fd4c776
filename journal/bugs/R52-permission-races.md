# R52: calls on two mounts bypass permission rules

**Found by.** An independent model-run test of the mount, and one of the metadata core.

**Symptom.** In a sticky directory, a rename replaced another user's synced file (209 of 1,451). `chmod
4755` during root's `chown` left a setuid file of root (212 of 300).

**Cause.** The kernel and the mount checked cached state, and the command carried no precondition.
Setuid bits were cleared by sending a whole cached mode.

**Fix.** `PermissionCheck` repeats Linux's rules for create, link, unlink, rmdir, rename, `chmod`,
`chown`, times, ACLs and `user.*` attributes, and records the fields and entries that it reads. From
format version 3 the shard refuses a command whose preconditions differ, and the mount checks again. The
shard clears setuid bits itself.

**Options rejected by reasoning.** A check of credentials in the shard needs another hop for a renamed
inode on a third shard, and groups that the mount cannot always read. One version for all permissions
would let an unrelated `chmod` loop starve creations.

**What remains.** Reasoned, not reproduced. Older mounts send no preconditions. For a caller whose
groups `/proc` does not show, rules that depend on groups rest on the kernel's check until a
precondition fails. The kernel's own clearing of a setuid bit looks like a `chmod`, so a remote `chmod`
between its GETATTR and the mount's read can be undone for the owner. A cross-shard `mkdir` can appear
just after a `chmod` of its parent. The owner of a renamed inode on a third shard is not verified; Linux
does not lock it either.

**Test.** `tests/regressions/names/test_permission_races.py`. pjdfstest `85a8aea` passed its 8,798
checks beside 4,648 migration passes.

**Cost.** Measured with R56 to R59 together, on a machine with a load average far above its 32 cores,
tmpfs, three alternating runs, as a user. Median microseconds before and after: create 849-951 and
896-1,303; rename 1,168-1,254 and 1,232-1,554; unlink 956-1,153 and 978-1,251. The noise exceeds the
difference.
