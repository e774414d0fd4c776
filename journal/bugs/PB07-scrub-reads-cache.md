# PB7: the scrubs read the page cache

**Found by.** A model-run review, for the metadata scrub. The depots' scrub was then read for the same fault.

**Cause.** `VerifySstFileChecksum` uses buffered reads by default, so a cached table file hid corruption on the disk. A
depot read whole blocks with direct I/O, but took their checksums and a partial last block from the cache. It also
repeated a failed direct read through the cache, and with `direct_io = false` read everything from it.

**Fix.** Both scrubs use direct I/O for every byte. Where that is unavailable, they first evict the pages. Evicting
always would be simpler, but would empty the cache of a metadata node once a day.

**Tests.** `VerificationReadsACachedTableFileFromTheDevice` and `ScrubReadsCachedChecksumsAndPartialBlocksFromTheDevice`
count the bytes that each scrub reads from the device. No test corrupts a disk beneath a cached file: the kernel
refused a write to the mounted loop device.
