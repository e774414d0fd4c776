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

**Second fix.** The first two parts need format version 4.

- The hop that adds a new directory's entry needs the `mkdir`'s intent. Without it the transaction aborts, and the inode is deleted.
  Readers still wait only for the intent's timeout, so QB1 does not return.
- A link, unlink or replacing rename declares the record of the file whose link count changes. The deciding hop needs that intent.
  If the file is on another shard than the names, that adds one round trip.
- An intent always invalidates the kernel's attributes, since its ACLs outlast their timeout.

**Third fix.** The intent of a command that removes bytes has a key of its own, for which the record's holders drop their clean pages. A first
attempt dropped them for every intent, so that each `chmod` or `link` would have emptied other hosts' caches of a running program. The shard answers
queries while an intent is being declared, so a fill now waits for that too; by reasoning, a busy reader would otherwise bring the old page back at once.

**What remains, and what was tried.**

| Case | Attempt | Result |
|---|---|---|
| A directory's times and link count | Each change of an entry also declared the directory's record | The test passed. Not adopted, for its cost: 12 mounts created 340 and 530 files a second in one directory, instead of 640 and 730, in two alternating runs on a loaded machine. The kernel reads a directory's attributes for each path through it, so all those paths wait for each change by another mount. Reasoned: a transaction changes its directories after its decision, so covering it needs the wait that caused QB1. The same holds for a renamed file's ctime |
| Pages that may be dirty | None | Reasoned: a drop writes those back, which a truncation on the same mount blocks, so two truncating mounts would wait for each other |

With a single creating mount, or 20 creates a second on each of 32, the directory's intent had no measurable cost.

**Test.** `tests/regressions/names/test_delayed_commands.py`, with expected failures for those two cases, and `test_abandoned_rename.py`
beside it. Six tests of the second fix fail at 1fbb2f0. `CommandSimulationTest.FindsMountThatDeclaresNoRecords` removes the intents on records.

**Cost.** Reasoned: such a change first waits for a round trip to each mount that leases the inode, until 25 ms after its last `stat`, or
once for 1.3 s if it is paused. Calls on the inode wait up to 1 s for a mount that stopped while changing it.
