# J28: a kill after a short append lost the returned bytes

**Found by.** Reasoning; an independent, model-run test reproduced it at `RLIMIT_FSIZE`.

**Cause.** The mount keeps the parts of a long append until the last. Afterwards it cannot tell a process that was killed in the call from one that was killed just after a short count.

**Fix.** It decides before it answers a part: that part is the last if it ends at `RLIMIT_FSIZE`, or if the next byte of the buffers is unreadable.

**What remains.** Another thread that unmaps the buffer between that check and the kernel's next part, followed by a kill within 100 ms.

**Tests.** `test_short_append_survives_kill` and `test_append_up_to_unreadable_buffer_survives_kill` in `tests/regressions/mount/test_setid_and_short_append.py`.

**Cost.** One read of `/proc` and one of the caller's memory for each MiB of such an append.
