# R4: `fsync` on an evicted handle succeeded

**Found by.** An independent model-run test of recorded histories.

**Symptom.** `fsync` through a handle from before an eviction succeeded, but did not save what a later
handle had written.

**Cause.** A flush drains its own session's writer and earlier ones, and never compared sessions.

**Fix.** `write`, `fsync`, `close` and an unlock give `ESTALE` once the mount knows that the session has
ended. Before that, no later writer exists.

**Test.** `tests/regressions/mount/test_evicted_handles.py`.

**Cost.** Each write and flush takes the metadata client's mutex once, as each read does (not measured).
