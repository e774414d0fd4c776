# WD2: an untraceable `mkdir` gives `ESTALE` instead of `EEXIST`

**Found by.** An independent model-run retest of the fix for [UC2](UC02-rename-succeeds-twice.md), which caused it.

**Symptom.** A mount looks a file up, and another renames it. `mkdir` or `symlink` at the new name then gives `ESTALE` (10 of 10).

**Cause.** The mount refuses a lookup that could be that of a rename's target, and the kernel does not repeat these calls.

**Open.** No fix was attempted: without the caller's system call, the lookups equal those of a rename.

**Test.** The expected failure `test_mkdir_at_name_of_remotely_renamed_file_gives_eexist` in `tests/regressions/mount/test_pid_namespace.py`.
