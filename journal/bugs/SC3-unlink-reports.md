# SC3: every mount sent requests for every removal

**Found by.** A run with 2,000 mounts, and an independent, model-run test on one machine.

**Symptom.** Eight replacing renames a second caused 90 `report_unlinked` requests each with 100 idle mounts, and 38,000 a second with 2,000.

**Cause.** Every 250 ms, a shard with a new unlinked inode woke the heartbeat of each mount, which answered with at least two requests.

**Fix.** With more than 8 mounts, the new part of the list travels in a heartbeat reply that is due anyway, and the report in a later heartbeat. A released
mount sees only the signal, and reports by request as before. So does every mount while a quota refresh waits, and for a part of over 1,024 inodes. The mount
does not store a cursor that it has learned from a heartbeat, because only a request advances the position that reveals a rollback. Above 500 mounts, rounds
are 0.5 ms apart for each.

**Test.** `tests/regressions/scale/test_unlink_reports.py`.

**Cost.** With more than 8 mounts, a deletion takes up to two more heartbeat periods, 0.6 s.
