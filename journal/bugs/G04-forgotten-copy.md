# G4: stores were discarded if their page had no copy

**Found by.** An independent model-run retest of the fixes for R10 to R20, K1 and K2, which caused it.

**Symptom.** Two mounts stored into adjacent locked ranges. After 300 MiB of further page faults, one mount's
stores vanished without an error.

**Cause.** Every byte of another mount's change counted as stored by it, but that mount had committed the
whole page.

**Fix.** A base must match the page's digest. The digest is a weighted sum, so one pass finds the range that
either mount has changed. Small mappings keep their copies beside a large one.

**Second fix.** Interleaved or overlapping stores have no such range, and were lost with `EIO`. So copies now
leave memory for a local temporary file, and the digest verifies them on their return. Its capacity is the host's
memory, since the kernel caches no more pages than that.

**Still open.** The `EIO`, if that file lacks space, or if the kernel keeps a page while more than that capacity, or
the 110 GiB that digests cover, passes through other mappings.

**Given up:** a prototype dropped each page before it forgot the copy. It passed the expected failures of G4 and
[S5](S05-write-back-without-depots.md). But a single mount then lost another file system's slow direct read into the mapping, and
`msync` succeeded; without the drop, that read was saved. It turned a reported loss into the silent one of
[R10](R10-read-into-mapping.md), and was undone.

**Test.** `tests/regressions/mappings/test_forgotten_page_copies.py`, whose older cases run without a temporary
file, with one expected failure; `PageDigestTest`, `PageSpillFileTest`.

**Cost.** See [G1](G01-unknown-changes.md). File contents reach the client's disk. Measured in three alternating
runs, with depots on tmpfs without throttling and the temporary file on ext4, on 32 shared cores at a load average
near 30: touching 768 MiB through a writable mapping took 1.8 s instead of 1.0 to 2.0.
