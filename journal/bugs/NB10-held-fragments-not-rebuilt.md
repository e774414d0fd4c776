# NB10: a lagging backup does not regain its redundancy

**Found by:** an independent, model-run test.

**How it showed:** With the archiver stopped, two of a file's three disks failed and were repaired. The third was then lost together with the metadata. The restore exited with 0,
and the file gave `EIO`, although two rebuilt copies existed.

**Cause:** The archive names the old fragments, and no leader is left to mark the third loss.

**Fix:** The restore [asks the depots](../restore-check.md), and refuses such a backup. If none answers, a mark that the leader has stored at the first lost fragment refuses it.

**What remains: the refusal saves no file.** With `--use-outdated`, the file is still lost beside its rebuilt copies. A restore could use the rebuilt fragments only with a record of each replacement outside both the metadata and the stopped archiver ([options](../outdated-backups.md#lost-disks)).

Four ways to find the rebuilt fragments were examined later. None was built.

| Option | Why not |
|---|---|
| Match the depots' unknown allocations by index, length and checksum | Most full fragments have one length, so only the CRC32C decides. A million of each kind give about 230 false matches, and each is a wrong answer |
| Give a replacement the ID of the fragment that it replaces | An ID could return to a depot that has released it, which breaks I6 |
| List replacements in each node's `credentials_dir` | The nodes' lists differ, so their restored replicas would, and the lists are usually lost with the metadata |
| Store the replaced ID with each allocation on the depot, and let a restored shard adopt it | Sound, and the way to a fix. It changes the depots' format and the renewal, must admit depots that the restored map lacks, and still needs a rebuild for deleted and migrated files |

**Test:** `tests/regressions/operations/test_unprotected_backup.py`, and `test_restore_check.py` beside it.
