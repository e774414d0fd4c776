# RM2: a dead mount's rename replaces a file that was opened later

**Found by.** An independent model-run retest of the fix for [T5](T05-stopped-mount.md).

**Symptom.** A mount was killed with a rename between two shards pending. Another mount then opened the target, the
outage ended, and its write and `fsync` went to the replaced file.

**Cause.** `open` changes no version, so the command's state still matched.

**Fix.** Such a rename reads both leaders' clocks first. Each shard refuses it after 1 s, or under another leader, and only a
running mount repeats it. The timeout grows with each refusal.

**What remains.** Reasoned: an `open` within that second, or while the network holds back a dead mount's command for
one shard, can still precede the rename. Covering the latter would add a round trip to every removal and rename.

**Test.** `tests/regressions/names/test_abandoned_rename.py`, and `tests/unit/meta_namespace/observed_state_test.cpp`.

**Cost.** Reasoned: two more round trips for each rename between shards, and a second attempt after a stall.
