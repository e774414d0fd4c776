# QC6: one `read` mixes two mounts' overlapping writes

**Found by:** an independent, model-run test. Release cba6541 has it too.

**How it showed:** Four mounts kept writing and syncing the same 3,000 bytes. About 15% of their reads of 4,096 bytes had 2,560 bytes of one write and 440 of another; on cba6541, 5%.
The stored file was never torn.

**Cause:** `FileReader::read_committed` takes one slice from the layout cache, which knows only the range of the mount's own commit. It fetches the rest at a later data version.

**Not fixed, and not attempted.** A read could start again whenever its slices have different versions. That needs a bound beside a busy writer, such as one query for the whole range.

**Test:** `tests/regressions/data/test_torn_read.py`, an expected failure.
