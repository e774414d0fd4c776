# NP1: a call that waited for a paused mount passed with the mode from before a `chmod`

**Found by.** One failure of WF1's test in the gate. It did not recur in 124 runs, on busy cores or with a starved caller. Reading which invalidations can overlap
the blocked request led to a variant that fails every time, also on cba6541: change the directory during the pause, not before it.

**Symptom.** A user opened a file in a directory whose `chmod 700` or `chown` had returned on another mount, 12 of 12 times.

**Cause.** The user's GETATTR waits in the kernel. The resumed mount receives the revocation with its renewal, and invalidates the inode. The kernel ignores a reply that
overlaps an invalidation, and checks the mode that it holds. Which invalidation overlapped in the gate's failure is not known.

**Fix.** The mount knows each mode and owner that the kernel may still hold. If one of them allowed more than the last, LOOKUP, OPEN and OPENDIR repeat the check with the
current record. That does not depend on the source of the invalidation. The test of regular files passes without the fix too; I did not find out why.

**Rejected by reasoning.** Delaying the invalidation until the waiting replies are applied. The mount cannot see requests that it has not read yet.

**Second fix.** That left `access`, `chdir`, untraceable callers and `chgrp`, all of which a test then reproduced. The regular files were safe because their GETATTR first makes the kernel hold the current
attributes, for the size's sake. A user's GETATTR of any other inode now does so too, by a walk, whenever the kernel's mode or owners are uncertain. It no longer matters whether the kernel ignores the reply, or who calls.
The first fix stays for a failed walk. It now tracks the group too, and the changes that a revocation's walk records before its own reply, which it had missed.

**What remains (reasoned).** `access` and `chdir` if the walk cannot reach the kernel's inode: a directory that another mount has also moved, or one below a covered mount point. Also `access` of a regular file during this
mount's `copy_file_range` or resize of it, when the kernel ignores all replies.

**Cost.** One probe of a hash table for each lookup and open by a user. After such a change of an inode, they check its access in the mount until the kernel forgets it. After another mount's change of a directory's permissions, a user's next GETATTR walks to it, and so waits for the shards of its ancestors. Not timed.

**Test.** `test_change_during_pause_denies_waiting_open` in `tests/regressions/names/test_checks_beside_acl_changes.py`. Its four cases of directories fail without the fix. `test_change_during_pause_denies_waiting_checks` fails without the second.
