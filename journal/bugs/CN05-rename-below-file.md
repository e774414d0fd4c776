# CN5: a rename to a path below a regular file gave `ENOENT`

**Found by.** An independent, model-run test of consensus and names.

**Cause.** For `rename("source", "name/name")`, the mount took the lookup of the first `name` for that of the target, unless it was a directory or symbolic link.

**Fix.** Any path that repeats the target's name makes the kernel restart the call, whatever the type.

**Test.** `tests/regressions/names/test_rename_below_file.py`.

**Cost.** One restart of such a rename, after another mount has renamed its source.
