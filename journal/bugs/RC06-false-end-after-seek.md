# RC6: a killed mount's handles reported a false end of file

**Found by.** An independent, model-run check of recorded histories.

**Cause.** After any `SEEK_END` in the last 400 ms, the watchdog delayed the raise of all sizes. A forced unmount in that time dropped its notifications.

**Fix.** It delays only the files that have had such a call.

**Second fix.** The product itself forced that unmount: a new mount process does so once `statfs` fails, and the watchdog failed it during its delay. It now leaves a STATFS unanswered until its own abort,
after the raise. The runbook no longer passes `-f` unless the process is stuck.

**What remains.** That file itself, if an operator or `exnode cluster start` forces the unmount within 400 ms. Raising its size at once would give the caller of `SEEK_END` a size of 2^62 (PR3). An unmount that precedes the raise is [NW6](NW6-old-size-after-forced-unmount.md), which has no fix.

**Rejected by reasoning.** Confirming each `SEEK_END` by a wait for the inode's lock would shorten the delay. It adds a lookup and a lock to a call that databases make constantly, and NW6's interval stays.

**Test.** `tests/regressions/mount/test_dead_mount_size.py`.

**Cost.** 64 KiB of shared memory. A restart waits up to 400 ms for the watchdog, and a `statfs` in that time gives `ECONNABORTED`.
