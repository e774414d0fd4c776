# RM2: a dead mount's rename replaces a file that was opened later

**Found by.** An independent model-run retest of the fix for [T5](T05-stopped-mount.md).

**Symptom.** A mount was killed with a rename between two shards pending. Another mount then opened the target, the
outage ended, and its write and `fsync` went to the replaced file.

**Cause.** `open` changes no version, so the command's state still matched.

**Fix.** Such a rename reads both leaders' clocks first. Each shard refuses it after 1 s, or under another leader, and only a
running mount repeats it. The timeout grows with each refusal.

**What remains.** An `open` within that second can still precede the rename, and the handle's later `write` and `fsync`
succeed into the replaced file. `test_rename_of_killed_mount_does_not_follow_open_after_short_outage` shows this as an
expected failure with an outage of about 0.2 s; with 1.5 s it passes. No fix of this case was attempted.
Reasoned: so can an `open` while the network holds back a dead mount's command for
one shard. Covering the latter would add a round trip to every removal and rename.

**Test.** `tests/regressions/names/test_abandoned_rename.py`, and `tests/unit/meta_namespace/observed_state_test.cpp`.

**Cost.** Reasoned: two more round trips for each rename between shards, and a second attempt after a stall.
