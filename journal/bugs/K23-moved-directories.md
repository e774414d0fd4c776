# K23: stale paths after another mount's move (open)

**Found by.** The project's own documents listed it.

**Symptom.** `getcwd` and `..` give the old path or `ENOENT`; some calls give `ESTALE`.

**Cause.** The kernel answers from its dentries, and FUSE has no notification that moves one.

**Tried.** Three earlier designs. Since the fix for [N8](N08-submounts.md), a lookup of the old name also makes `getcwd`
follow the move.

**Given up:** an exact `getcwd`. It reads only dentries (`fs/d_path.c`), and sent no request in a trial with a minimal FUSE
server. So the dentry must move before the other mount's `rename` returns. Only a lookup of the new name moves one, and in
that trial it blocked while another call held the parent's lock. That call may itself be waiting for the renaming mount.

**Not tried.** Following the move in the background, which needs a lease on every directory that the kernel holds.

**Test.** `tests/regressions/names/test_stale_kernel_state.py` shows the `getcwd` case, expected to
fail.
