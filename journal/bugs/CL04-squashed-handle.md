# CL4: squashed root opened a private file by its handle

**Found by.** An independent, model-run test of clients and connectors.

**Cause.** Only the LOOKUP of `.` refused it, and the kernel omits that for an inode that it holds.

**Fix.** OPEN and OPENDIR refuse squashed root in `open_by_handle_at`.

**What remains.** An `O_PATH` open of a cached inode sends no request, and the mount cannot see the call of a process that it may not trace. Root can also become the owner.

**Test.** `tests/regressions/names/test_squashed_handles.py`.

**Cost.** One read of `/proc` for each open by squashed root.
