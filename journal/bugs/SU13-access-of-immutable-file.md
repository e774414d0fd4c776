# SU13: `access(W_OK)` succeeds on an immutable file (open)

**Found by.** An independent, model-run test of a site's use.

**Cause.** With `default_permissions` the kernel answers from the mode, and sends no ACCESS request. No reply can set `S_IMMUTABLE` on its inode.

**Why no reply can fix it.** In `fuse_permission` (`fs/fuse/dir.c`), `default_permissions` leads to `generic_permission` and never to `fuse_access`, and the mount needs it for ACLs. The only requests of that check are GETATTR and the
GETXATTR of the ACL. Neither carries the mask, `stat` and `getfacl` send the same ones, and the owner's check reads no ACL.

**Rejected by reasoning.** Failing the GETATTR of a caller that `/proc` shows in `access`, as for squashed root. It needs immutable inodes without any attribute timeout, and
a further inference about callers. Clearing the write bits would make `stat` wrong, and root ignores them.

**Test.** `tests/regressions/names/test_immutable_access.py`, an expected failure. The `open` that follows does fail.
