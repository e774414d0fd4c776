# NL4: concurrent lookups after a remote rename detached submounts

**Found by.** An independent, model-run test.

**Symptom.** Another mount renamed a directory with a mount below it. If processes then looked up the old and the new name at once, 15 of 100 renames detached that mount.

**Cause.** The mount records the directory's new name when it builds the reply, before the kernel moves the dentry. A lookup of the old name in between found no
directory there, so it answered "absent" without first walking the new path.

**Fix.** That lookup also walks to a directory that has left the name in the last 0.5 s. The walk waits for the lookup that is moving it.

**Test.** `tests/regressions/names/test_submount_beside_lookups.py`.

**Cost.** Lookups of the old name take up to 50 ms more during those 0.5 s.

**Remaining.** A walk that exceeds its 100 ms on a busy host still lets the kernel detach the mount.
