# RM5: a dead mount's `mkdir` or change of an inode follows a later call (partly fixed)

**Found by.** A model-run review of the fix for [RM2](RM02-late-rename-of-open-file.md).

**Symptom.** A mount was killed with a `setxattr` in its socket. Another mount saw the old attributes through an older hard link, an
open handle or a name on another shard, and the change applied afterward. A `mkdir` that waits for another shard also appears after
a later listing.

**Cause.** An intent covered names, and the mount declared only the inode's last one. A pending `mkdir` reads as absent.

**Fix.** A resize or attribute change also declares an [intent](../../docs/internals/namespace.md#late-commands) on the inode's record.

**Option rejected by reasoning.** Revoking the record: a mount with the file open needs a new lease to complete that, and two
truncations would wait for each other's inode locks.

**Failed attempt.** Making lookups wait for the `mkdir` blocked its parent ([QB1](QB01-lookup-of-pending-mkdir.md)), and was undone.

**Not attempted.** Intents on the records that a change of a name updates, for a file's link count and a directory's times.
Dropping mapped pages and the kernel's ACLs for an intent; those two cases are reasoned.

**Test.** `tests/regressions/names/test_delayed_commands.py` and `test_abandoned_rename.py` beside it, with expected failures for the
link count and the `mkdir`. The tests of the fix delay attribute changes; a truncation takes the same path.

**Cost.** Reasoned: such a change first waits for a round trip to each mount that leases the inode, until 25 ms after its last `stat`, or
once for 1.3 s if it is paused. Calls on the inode wait up to 1 s for a mount that stopped while changing it.
