# RM5: a dead mount's `mkdir` or change of an inode follows a later call (open)

**Found by.** A model-run review of the fix for [RM2](RM02-late-rename-of-open-file.md).

**Symptom.** A mount was killed with a `setxattr` in its socket. Another mount saw the old attributes through an older hard link, and
the change applied afterward. The same can happen to a truncation, through an open handle, and for a file that has moved to
another shard. A save in between still refuses the command, outside the tolerance of [T5](T05-stopped-mount.md).

A `mkdir` that waits for another shard also appears after a later listing.

**Cause.** An intent covers names, and the mount declares only the inode's last one. A pending `mkdir` reads as absent.

**Tried.** That declaration, which closes the case of a path to a file with one name on its own shard. Making lookups wait
for the `mkdir` blocked its parent ([QB1](QB01-lookup-of-pending-mkdir.md)), and was undone.

**Not tried.** An intent on the inode's record. A mount with the file open must get a new lease before it completes a revocation,
so the leader cannot withhold that lease as it does an entry's.

**Test.** `tests/regressions/names/test_delayed_commands.py` and `test_abandoned_rename.py` beside it, with expected failures.
