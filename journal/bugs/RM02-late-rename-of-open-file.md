# RM2: a dead mount's rename replaces a file that was opened later

**Found by.** An independent model-run retest of the fix for [T5](T05-stopped-mount.md).

**Symptom.** A mount was killed with a rename between two shards pending. Another mount then opened the target, the
outage ended, and its write and `fsync` went to the replaced file.

**Cause.** `open` changes no version, so the command's state still matched.

An independent model-run test of the core later showed the same within one shard, for `unlink`, the rename of a directory
(YC5), `link` and `open` with `O_CREAT` (YC2): the dead process's socket retransmitted the command 7 s later.

**Fix.** The mount first declares an [intent](../../docs/internals/namespace.md#late-commands). Every later call on the
name begins with a lookup, which no cache answers any more, and which waits until the command is applied or can never be.

**Failed attempt.** A timeout of 1 s for renames between shards only narrowed the window: an outage of 0.2 s still showed it.

**Options rejected by reasoning.** A lookup that cancels the intent would let a polling reader starve the command. An ID
that the mount chooses would let a repeated declaration revive an intent. A logged lock would double the commits.

**Mistakes.** The first version caused [QB1](QB01-lookup-of-pending-mkdir.md), [QB2](QB02-second-stall.md),
[QD3](QD03-endless-quota-refusal.md) and [RM6](RM06-colliding-renames.md).

**What remains.** [RM5](RM05-late-inode-change.md).

**Test.** `tests/regressions/names/test_delayed_commands.py`, `test_abandoned_rename.py` beside it, and
`tests/unit/meta_node/intent_table_test.cpp`.

**Cost.** One more round trip for each shard of a change. Lookups of a name wait up to 1 s for a mount that stopped while
changing it. Each page of a listing waits for one round trip of a mount that is changing the directory: in an independent model-run
retest (QB3), 5,000 names took up to 1.2 s instead of 0.03 s beside a mount with 400 ms of delay.
A change waits until 25 ms after another mount's last lookup of its name.
