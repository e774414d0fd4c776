# V1: the namespace repair removed a real hard link

**Found by:** a model-run review of the repair, during the work on R24.

**How it showed:** Shard 0 ran on a backup that predated a `link` into another shard. Once the newer metadata was
back, the link was missing.

**Cause:** The outdated inode had one link and recorded its first name, so the repair took the second name for the
stale half of a rename.

**Fix:** Only names with the same link ID count as halves of a rename. An outdated inode's link count removes no name.

**Test:** `added_link` in `test_return_to_newer_metadata_keeps_all_files`, in
`tests/regressions/recovery/test_repair_before_acceptance.py`.

**Cost:** That of the link IDs (R24).
