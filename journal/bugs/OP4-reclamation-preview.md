# OP4: `resume-reclamation` printed fewer bytes than it deleted

**Found by:** an independent, model-run test.

**How it showed:** It printed 25 MB, or 0 through a mount of 1fbb2f0, and depots deleted 76 MB.

**Cause:** `fsck` visited only the shards in the cluster map, and the old mount lacks the count. The count also included held bytes.

**Fix:** `fsck` adds the allocations of missing shards and omits held ones. The command refuses a mount of 1fbb2f0. A mount of cba6541 still omits
missing shards.

**Test:** `tests/regressions/operations/test_reclamation_preview.py`.
