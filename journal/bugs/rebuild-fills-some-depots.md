# Urgent rebuilds filled some depots while others had space

**Found by.** `test_unplanned_room_outage_leaves_space_for_writes`, in 1 of 20 repeats after [the first fix](spread-into-fuller-room.md).

**Symptom.** With a room down, a write of 1 MiB got `ENOSPC`. The four remaining depots had 0.6, 0.8, 3.4 and 5.3 MB free.

**Cause.** The rebuild of an endangered segment may take users' headroom, and took it on the next depot of the ring although another had
space. Three copies need three depots.

**Fix.** Such a rebuild first looks for a depot that keeps the migration reserve. That depot enforces the limit, because the cluster map lags behind a burst of rebuilds.

**Test.** `EndangeredSegmentPrefersADepotThatKeepsTheHeadroomOfUsers`.

**Cost.** Reasoned: a rebuild that a depot refuses at that limit is repeated after its backoff of 0.5 s, and that migrator avoids the depot for 5 s.
