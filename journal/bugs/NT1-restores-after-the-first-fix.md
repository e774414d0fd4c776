# NT1 to NT17: faults of the restores after their first fixes

**Found by:** an independent, model-run test of those fixes.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| NT1 | Root's `snapshot restore` wrote through a symbolic link that a user had put in the live path | The source now resolved in the snapshot, but its text was opened as the default target in the live tree | The opened directory must have that very path |
| NT2 | `snapshot restore` failed in an append-only directory, and left a partial name | Such a directory forbids the rename | The copy first started in the directory above, which its owner may be unable to write. From version 5, an append-only directory may lose a name that begins with `.exnode-partial-`. No other name can be renamed to that |
| NT3 | A job's old journal returned if another process had listed the directory before the job's `rmtree` | Any listing hid the earlier additions | An addition marks each pass, and only the remover's own listing counts |
| NT4 | An owner's tree in a closed directory returned empty | Each directory below a hidden one got a path of its own | A removed directory whose entry the caller sees keeps its name |
| NT5 | A restore omitted other users' files without a word | It counted only the caller's listing | It reports directories that may have hidden entries |
| NT6 | A tree returned into another user's writable directory of the same name | The check compared only search permissions | It compares the owner, all rights and the sticky bit |
| NT7 | A program that lists again after each batch was split by many listings of other directories | Those displaced its listing from a hash slot | Listings are kept by directory |
| NT8 | A repeated restore brought back the journal of a later commit | That was the only removal below the restored directory | There, a later removal needs `--since` or `--removal` |
| NT9 | `mount -o snapshot=NAME` accepted a mount of a deleted snapshot of that name | The script compared names | It also compares the time of creation |
| NT10 | Undoing `git reset --hard` brought back git's lock files | They belonged to the same process | A process's temporary files first became one removal, so its own database returned with its journal. Now each is a removal of its own. A program that removes many of its own files by name needs `--removal all --since` |
| NT11 | On a mount of the previous release, directories were created with mode 0 | That mount answers an unknown trash request with an empty reply | The command asks for a remount |
| NT12 | An upgraded schedule followed the wall clock once more | It had no shard time until its next snapshot | The rise to version 5 converts its time |
| NT13 | `trash list` showed a new name in a directory of mode 0711 | The check needed only search permission | It needs read permission, unless the caller owns the directory or has named it |
| NT14 | After `rm -r out; mkdir out` and a later `rm out/*`, the older files returned | The directory's removal always won | A later removal of one of its names makes the choice ambiguous |
| NT15 | An old `db-wal` returned beside a new `db`, and overwrote its commits | Names were merged one by one | The first fix kept out a name that extends a taken one, which missed `index` beside `table`. Now one taken path refuses the whole restore. It costs a lookup for each name that enters an existing directory |
| NT16 | `incremental-rsync` accepted a new disk with only `lost+found` | Any name passed its check | The target must have one of the source's earlier names |
| NT17 | After a clock's step, a file of the older directory counted as newest | Entries of different directories were ordered by wall time | Their directories' entries order them. A repeated restore still compared wall times; now a restored directory receives another version only by `--id` or `--removal` |

**Tests:** Each has one in `tests/regressions/retention`.
