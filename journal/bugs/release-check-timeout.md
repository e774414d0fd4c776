# A daemon joined metadata nodes of an unsupported release

**Symptom.** A new migrator started beside metadata nodes from before 1fbb2f0, which it must refuse. `test_earlier_release_upgrades_only_with_the_cluster_stopped` failed so in both its cases, at the time of a disk stall of 6 s. Both passed alone.

**Cause.** By the code: below format version 3, a daemon asks shard 0 a query that those releases lack, and it took a timeout after 2 s for a success.

**Fix.** A timeout fails that attempt to start, and the daemon repeats it.

**Test.** None forces the timeout.
