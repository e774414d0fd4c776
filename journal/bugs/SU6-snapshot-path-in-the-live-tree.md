# SU6: `snapshot restore` resolved its path in the live tree

**Found by:** an independent, model-run test.

**How it showed:** After a symbolic link had changed, it copied another file. After a `chmod` of an ancestor, it failed.

**Cause:** `MountPath::resolve` canonicalized the parent on the live mount.

**Fix:** `resolve_snapshot_path` asks the snapshot about each component on a mount. `snapshot list PATH` does so for each snapshot.

**Test:** `tests/regressions/retention/test_snapshot_paths.py`.
