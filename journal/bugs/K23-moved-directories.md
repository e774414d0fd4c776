# K23: stale paths after another mount's move (partly fixed)

**Found by.** The project's own documents listed it.

**Symptom.** `getcwd` and `..` give the old path or `ENOENT`; some calls give `ESTALE`.

**Cause.** The kernel answers from its dentries, and FUSE has no notification that moves one.

**Fix,** for two cases of `ESTALE`. A deleted directory opens and lists as empty. `fstat` of an `O_PATH` descriptor of a deleted
file gives the attributes that the kernel holds, with no links, if the mount can trace the caller.

**What remains of `ESTALE`.** Reopening that descriptor or changing a deleted inode: the kernel reports no `O_PATH` open and no
`chdir`, so the shard has deleted it. The races of `mkdir` and `O_CREAT`
in the manual are unchanged.

**Tried and failed,** for the reopening: a mount reported each regular file that its kernel had looked up as open. The descriptor then
reopened. But a removed file on which that mount had only called `stat` still existed after 30 s, instead of 0.4 s: a cached dentry
and a descriptor look the same to the mount. Not attempted: also invalidating each name of such a file, which the mount does not record.

**A lead that did not repeat.** `ESTALE` was once seen after a mount's partition of 33 s. Nine kinds of call by path, begun at
two times in such a partition and two after it, all succeeded, with lease periods of 5 s and 2 min.

**Tried,** for `getcwd`. Three earlier designs. Since the fix for [N8](N08-submounts.md), a lookup of the old name also makes `getcwd`
follow the move.

**Given up:** an exact `getcwd`. It reads only dentries (`fs/d_path.c`), and sent no request in a trial with a minimal FUSE
server. So the dentry must move before the other mount's `rename` returns. Only a lookup of the new name moves one, and in
that trial it blocked while another call held the parent's lock. That call may itself be waiting for the renaming mount.

**Attempt to follow the move ([patch](../patches/K23.patch)).** A prototype walked to a moved directory in the revocation of its record. `getcwd` was then right in 5 of 5 renames just after the `chdir`, and in 0 of 5 that came 2 s
later, when the mount no longer follows the directory. A lease on every directory that the kernel holds was not built, since the walk itself is unreliable: see [NM7](NM7-directory-lock-after-move.md). It was undone.

**Test.** `tests/regressions/names/test_stale_kernel_state.py` has expected failures for `getcwd` and the reopening.
