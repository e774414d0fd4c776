# UO1: `status` was `ok` just after a disk's replacement

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** A depot restarted within 2 s on an empty `data_dir`. In 9 of 72 such replacements, `status` was `ok`
before anything was rebuilt, so a script went on to the next disk.

**Cause.** `status` omits replaced depots, and each shard returned its segment counts from before the replacement.
By the code, the depot could also report that it was ready before the map listed it.

**Fix.** The counts name the depots that were not up when they began. `status` warns while a replaced depot, or a
draining one that is not up, is missing there. A depot on a new `data_dir` is ready once it has registered, or after 3 s.

**Test.** `tests/regressions/data/test_health_after_disk_replacement.py`. It is a race: with 12 replacements instead of
its 8, three of three runs failed without the fix.

**Cost.** Without the metadata service, a new depot's start takes 3 s longer (reasoned).
