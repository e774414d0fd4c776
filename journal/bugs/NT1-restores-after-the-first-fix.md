# NT1 to NT9: faults of the restores after their first fixes

**Found by:** an independent, model-run test of those fixes.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| NT1 | Root's `snapshot restore` wrote through a symbolic link that a user had put in the live path | The source now resolved in the snapshot, but its text was opened as the default target in the live tree | The opened directory must have that very path |
| NT2 | `snapshot restore` failed in an append-only directory, and left a partial name | Such a directory forbids the rename | The copy starts in the directory above |
| NT3 | A job's old journal returned if another process had listed the directory before the job's `rmtree` | Any listing hid the earlier additions | An addition marks each pass, and only the remover's own listing counts |
| NT4 | An owner's tree in a closed directory returned empty | Each directory below a hidden one got a path of its own | A removed directory whose entry the caller sees keeps its name |
| NT5 | A restore omitted other users' files without a word | It counted only the caller's listing | It reports directories that may have hidden entries |
| NT6 | A tree returned into another user's writable directory of the same name | The check compared only search permissions | It compares the owner, all rights and the sticky bit |
| NT7 | A program that lists again after each batch was split by many listings of other directories | Those displaced its listing from a hash slot | Listings are kept by directory |
| NT8 | A repeated restore brought back the journal of a later commit | That was the only removal below the restored directory | There, a later removal needs `--since` or `--removal` |
| NT9 | `mount -o snapshot=NAME` accepted a mount of a deleted snapshot of that name | The script compared names | It also compares the time of creation |

**Tests:** `test_snapshot_restore_target.py`, `test_trash_removal_contents.py`, `test_repeated_trash_restore.py` and `test_mount_of_recreated_snapshot.py` in `tests/regressions/retention`.
