# K17: an asynchronous `RWF_NOAPPEND` appended

**Found by.** Documented as a limit.

**Symptom.** The bytes landed at the end, and not at their offset.

**Cause.** A WRITE has the handle's `O_APPEND`, not the call's flags.

**Fix.** An asynchronous write whose offset is no size that the kernel may have held gets `EOPNOTSUPP`.
Writing at that offset would destroy data if the list of sizes were ever wrong.

**Second fix.** The same holds for an untraceable caller. A stress test of such callers' ordinary appends, beside
every call that changes the size, had none refused.

**Given up:** an offset that equals a size which the kernel has held since its last extending write.
`fuse_write_flags` copies only the synchronization flags of the call, so the request equals that of an append which
read that size. Refusing it would fail ordinary appends whenever another mount appends. A prototype accepted only the
sizes since the file's lock was last free. It passed the expected failure, but refused 31 ordinary untraceable appends in
60 s of the stress test, each just after a truncation. It was undone.

**Test.** `tests/regressions/mappings/test_untraceable_callers.py`; `test_asynchronous_io.py`, with one expected failure.

**Cost.** None (reasoned).
