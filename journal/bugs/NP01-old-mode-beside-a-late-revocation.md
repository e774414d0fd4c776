# NP1: a call that waited for a paused mount passed with the mode from before a `chmod`

**Found by.** One failure of WF1's test in the gate. It did not recur in 124 runs, on busy cores or with a starved caller. Reading which invalidations can overlap
the blocked request led to a variant that fails every time, also on cba6541: change the directory during the pause, not before it.

**Symptom.** A user opened a file in a directory whose `chmod 700` or `chown` had returned on another mount, 12 of 12 times.

**Cause.** The user's GETATTR waits in the kernel. The resumed mount receives the revocation with its renewal, and invalidates the inode. The kernel ignores a reply that
overlaps an invalidation, and checks the mode that it holds. Which invalidation overlapped in the gate's failure is not known.

**Fix.** The mount knows each mode and owner that the kernel may still hold. If one of them allowed more than the last, LOOKUP, OPEN and OPENDIR repeat the check with the
current record. That does not depend on the source of the invalidation. The test of regular files passes without the fix too; I did not find out why.

**Rejected by reasoning.** Delaying the invalidation until the waiting replies are applied. The mount cannot see requests that it has not read yet.

**What remains.** Reasoned, not reproduced: `access` and `chdir` send no further request, and an untraceable caller relies on the kernel's check. A changed group is not tracked.
A refused LOOKUP makes the kernel drop that name, with any mounts below it, as in N9.

**Cost.** One probe of a hash table for each lookup and open by a user. After such a change of an inode, they check its access in the mount until the kernel forgets it. Not timed.

**Test.** `test_change_during_pause_denies_waiting_open` in `tests/regressions/names/test_checks_beside_acl_changes.py`. Its four cases of directories fail without the fix.
