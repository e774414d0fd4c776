# NP2: a mount kept its leases under a repeated term

**Found by:** an independent, model-run review of the code.

**How it shows:** All replicas of a shard restart on old disks, and the random jump of the term, one of 4,096 values, hits the term that a mount knows. The mount's next
renewal revives leases that this leader has never granted and so never revokes. It serves old names and attributes for up to 60 s.

**Cause:** The mount identified a leader by its term alone. While a lapse still ended all leases, that hid it.

**Fix:** `HeartbeatReply.leadership_version` already began at a random value in each process. Its upper half now counts as the node's incarnation. A client restarts its leases when the
leader's incarnation changes, and ignores the updates of another one. A node ignores the sessions of a heartbeat that names another, since their revocation numbers are not its own.

**Rejected:** The term's nonce in `SessionUpdate`. It needs a leader of this release, whereas cba6541 already sends a usable version.

**Cost:** None. A mount of cba6541 is not affected, as its lapse ends its leases.

**Test:** `RepeatedTermTest`, with the real client and a scripted node, and with real nodes and a scripted client. A one-node cluster on an old disk also jumps at random,
so no test has repeated a term on real processes.
