# RM6: two mounts' renames of one name take 275 ms

**Found by.** A rerun of the case of [R58](R58-own-rename.md), whose 1,500 collisions took 28 s before the fix of
[RM2](RM02-late-rename-of-open-file.md) and over 200 s after it.

**Cause.** Each mount's intent waited for the other kernel to drop the name. That needs the directory's lock, which the
other rename held. Before intents, the second rename failed at once and released it.

**Fix.** A mount that is changing a revoked name raises a [walk barrier](../../docs/internals/mount.md), which needs no
lock, and acknowledges. No later call can use the old entry, so RM2 stays closed.

**Mistake.** The test was first spread over 25 workers, which hid the stall. It has its first workload again, and takes 52 s.

**Options rejected by reasoning.** An acknowledgement without the barrier would repeat R58. Failing one rename with `ESTALE`
would use up the kernel's only retry.

**Test.** `tests/regressions/names/test_competing_renames.py`. All its cases fail if GETATTR ignores the barrier.

**Cost.** Reasoned: path walks through that directory on the colliding mount wait for its own call, for at most 275 ms.
