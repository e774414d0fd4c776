# RC6: a killed mount's handles reported a false end of file

**Found by.** An independent, model-run check of recorded histories.

**Cause.** After any `SEEK_END` in the last 400 ms, the watchdog delayed the raise of all sizes. A forced unmount in that time dropped its notifications.

**Fix.** It delays only the files that have had such a call.

**What remains.** That file itself, if the unmount follows within 400 ms. Raising its size at once would give the caller of `SEEK_END` a size of 2^62 (PR3). An unmount that precedes the raise is [NW6](NW6-old-size-after-forced-unmount.md), which has no fix.

**Test.** `tests/regressions/mount/test_dead_mount_size.py`.

**Cost.** 64 KiB of shared memory.
