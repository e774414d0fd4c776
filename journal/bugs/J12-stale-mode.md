# J12: `fallocate` on a setgid file undid another mount's `chmod`

**Found by.** Reasoning; an independent, model-run test reproduced it under `exnode limit`.

**Cause.** The kernel cleared the bit by sending the whole mode of its last GETATTR, which looked like a `chmod`.

**Fix.** The mount negotiates `FUSE_HANDLE_KILLPRIV`, so every mode in a request is the caller's. It already cleared the bits for writes, truncations, copies and changes of owner.
The three special cases that recognized the kernel's own mode are deleted.

**What remains.** `chown(-1, -1)` and the start of a `fallocate` are both an empty SETATTR. For a caller that the mount cannot trace, it clears only what both would.

If `/proc` hides a caller's groups, the mount trusts the kernel's check ([R52](R52-permission-races.md)). Since the second fix of [NP1](NP01-old-mode-beside-a-late-revocation.md), that check uses a mode that was current during
the call. But a create that then waits, as for a paused mount, can still follow a `chmod`. Rejected by reasoning: `ESTALE` whenever the kernel may have checked another mode. The kernel repeats a call only once, so a rename between two
changed directories would fail with it. A `mkdir` between shards was not attempted.

**Tests.** `test_fallocate_does_not_undo_chmod` and `test_setid_bits_are_cleared_as_on_local_file_system` in `tests/regressions/mount/test_setid_and_short_append.py`.

**Cost.** None; `chown` sends one request fewer.
