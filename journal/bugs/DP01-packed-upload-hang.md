# DP1: a packed upload hung after another writer was killed

**Found by.** A model's reading of `segment_uploader.cpp`.

**Symptom.** 96 threads shared one `SegmentUploader` with paused depots, and half of them were cancelled. In
60 rounds, 3 of the other uploads had not ended 3 s after the depots resumed; with the fix, none. It was not
reproduced through a mount.

**Cause.** Uploads claim a segment's bytes in one order and can append in another. One that continued in the
next segment then left its first part in an incomplete stripe. If the upload that completed the stripe was
cancelled while the window was full, nobody sent the sync.

**Fix.** `SegmentWriter::wait_for_sync` sends the sync that it waits for.

**Test.** `SegmentTest.WaiterSyncsAStripeThatACancelledUploadHasCompleted`.

**Cost.** A waiter polls every millisecond between another upload's claim and its append.
