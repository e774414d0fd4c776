# UM2: a file grew after its killed writer had been reaped

**Found by.** An independent model-run test of the client.

**Symptom.** `curl -C -` resumed a terminated download on another mount, and made a file of 221 MB from a source of 126 MB, without an error.

**Cause.** The fix of [YC1](YC01-write-of-dead-job.md) let a killed process exit, and saved its bytes later unless another mount had changed the file.
They could still arrive between that mount's `stat` and its first write. [QE1](QE01-killed-appender.md), [QE2](QE02-inherited-handle.md) and
[QG3](QG03-parent-of-killed-writer.md) came from the same design.

**Fix.** No signal ends the save in a FLUSH, so a killed process exits after its bytes are saved or lost, as any other does. The code that attributed
writes to processes and abandoned them is removed.

**Rejected by reasoning.** Abandoning only in a long outage: the bytes would then arrive just as the other mounts resume.

**Tests.** `tests/regressions/mount/test_killed_writer.py`. Its cases that required an exit before the save now require the reverse, as does
`test_lock_ends_with_process_killed_during_outage` for a holder with unsaved bytes.

**Cost.** Such a process cannot be killed during an outage; see [K32](K32-uninterruptible-exit.md).
