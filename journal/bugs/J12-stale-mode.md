# J12: `fallocate` on a setgid file undid another mount's `chmod`

**Found by.** Reasoning; an independent, model-run test reproduced it under `exnode limit`.

**Cause.** The kernel cleared the bit by sending the whole mode of its last GETATTR, which looked like a `chmod`.

**Fix.** The mount negotiates `FUSE_HANDLE_KILLPRIV`, so every mode in a request is the caller's. It already cleared the bits for writes, truncations, copies and changes of owner.
The three special cases that recognized the kernel's own mode are deleted.

**What remains.** `chown(-1, -1)` and the start of a `fallocate` are both an empty SETATTR. For a caller that the mount cannot trace, it clears only what both would.

**Tests.** `test_fallocate_does_not_undo_chmod` and `test_setid_bits_are_cleared_as_on_local_file_system` in `tests/regressions/mount/test_setid_and_short_append.py`.

**Cost.** None; `chown` sends one request fewer.
