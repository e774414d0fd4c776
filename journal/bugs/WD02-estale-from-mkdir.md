# WD2: an untraceable `mkdir` gives `ESTALE` instead of `EEXIST`

**Found by.** An independent model-run retest of the fix for [UC2](UC02-rename-succeeds-twice.md), which caused it.

**Symptom.** A mount looks a file up, and another renames it. `mkdir` or `symlink` at the new name then gives `ESTALE` (10 of 10).

**Cause.** The mount refuses a lookup that could be that of a rename's target, and the kernel does not repeat these calls.

**Open.** Without the caller's system call, the lookups equal those of a rename. Three prototypes each made `mkdir` give `EEXIST`, and each
caused a worse answer.

| Reply to the lookup | New fault |
|---|---|
| A placeholder node with the file's attributes, whose requests give `ESTALE` | `stat`, `open` and the `fstat` of an `O_PATH` descriptor gave `ESTALE`. Reasoned: a retry could repair the first two, but an `O_PATH` open sends no request |
| The name is absent, so that the shard decides | `stat`, `open` and `unlink` gave `ENOENT` |
| The true entry, if a GETATTR has followed the lookup of the old name | The same rename succeeded on two mounts (1 of 400, against 0 of 400), as the GETATTR can come from another such caller |

Rejected by reasoning: a notification or walk after each lookup would prove that its caller has released the directory's lock. A waiting
notification blocks the directory's other lookups, and constant walks would keep the mount busy at `umount`.

**Test.** The expected failure `test_mkdir_at_name_of_remotely_renamed_file_gives_eexist` in `tests/regressions/mount/test_pid_namespace.py`.
