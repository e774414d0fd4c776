# K36: a certificate holder can stop a shard

**Found by:** the project's own earlier review, which listed it as a known limit.

**How it showed:** A heartbeat with a false recovery rank stops the shard until its nodes restart.

**Cause:** Ranks and positions are believed from any authenticated client of the cluster.

**Fix:** None, because it breaks no promise. Daemons and mounts are trusted (`docs/architecture.md`), and a
mount can delete every file anyway. The report loses no data, and users cannot send one. `docs/security.md`
now states it.

**Attempts and cost:** Nothing was tried. A signed rank would need a key that an old majority knows and
clients do not. The positions of K7 are trusted in the same way.
