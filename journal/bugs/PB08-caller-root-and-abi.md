# PB8: a caller's paths and call numbers were read as the mount's own

**Found by.** A model-run review of the design.

**Symptom.** In a container, `access` by squashed root allowed writing to a read-only directory behind an absolute symbolic link or `..`.
A 32-bit program's `RWF_NOAPPEND` appended, and its `RWF_APPEND` gave `EINTR` beside another mount's.

**Cause.** A path below `/proc/TID/root` restarts at the mount's own root at an absolute link. `/proc/TID/syscall` does not name the ABI.

**Fix.** Paths are resolved by `openat2` with `RESOLVE_IN_ROOT`, and i386 calls are translated; see [caller-inspection.md](../caller-inspection.md).

**Test.** The container test in `tests/regressions/names/test_access_checks.py`, and the 32-bit tests in `tests/regressions/mappings/test_call_attribution.py`.
