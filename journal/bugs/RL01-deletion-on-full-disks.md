# RL1: deletion waited for a witness on full disks

**Found by:** an independent model-run test of the fix of K7.

**How it showed:** One metadata node was down, and another program had filled every depot's disk. `rm` hung after 89 files.

**Cause:** Each `unlink` waited until a depot had synced its position, and the journals had no space left for that.

**Fix:** A depot that answers that its disk is full counts as a witness once the others that were asked have failed. It keeps the
position in memory, and its next renewal stores a later one.

A model's reading then found that a depot without space to replay its journal gave that answer, but kept no position.
It now keeps it too (`DiskStoreTest.StartsOnAFullDiskAndKeepsJournaledBytesUntilThereIsSpace`).

**Test:** `tests/regressions/recovery/test_deletion_on_full_disks.py`.

**Cost:** On such disks, K4 and K7 remain possible if the depots stop before that renewal (reasoned). Preallocating the
journals and `writer_positions` would close that, and was not tried.
