# K17: an asynchronous `RWF_NOAPPEND` appended

**Found by.** Documented as a limit.

**Symptom.** The bytes landed at the end, and not at their offset.

**Cause.** A WRITE has the handle's `O_APPEND`, not the call's flags.

**Fix.** An asynchronous write whose offset is no size that the kernel may have held gets `EOPNOTSUPP`.
Writing at that offset would destroy data if the list of sizes were ever wrong.

**Still open.** An offset that equals a former size, and untraceable callers, whose ordinary appends must not
depend on that list.

**Test.** `tests/regressions/mappings/test_asynchronous_io.py`; an expected failure in
`test_untraceable_callers.py`.

**Cost.** None (reasoned).
