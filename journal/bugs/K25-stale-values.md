# K25: stale offsets and directory times (open)

**Found by.** The project's own documents listed it.

**Symptom.** The offset after an append, a directory's times and atime lag other mounts' changes.

**Cause.** An append gets its offset at its commit, and these times revoke no lease. The manual states
each bound.

**Tried.** Nothing. Revoking a directory at each change of an entry would fix its times, at a revocation
for each create.

**Test.** `tests/regressions/names/test_stale_kernel_state.py`, expected to fail.
