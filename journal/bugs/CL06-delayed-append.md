# CL6: a delayed `RWF_APPEND` overwrote another mount's record

**Found by.** An independent, model-run test of clients and connectors.

**Symptom.** The call's buffer faulted for 7 s, while another mount appended 300 records. The write replaced the first of them.

**Cause.** The kernel samples the size first. The mount kept 256 former sizes, and took any other offset for a plain write.

**Fix.** The sizes that leave the history become a range, and every offset in it counts as a possible size. The exception for handles that had already appended is gone.

**The other bounded histories.** Former permissions, merged losses, joined loss ranges and the shard's ring of changes answer "possibly" after an overflow. An evicted privilege check
makes a truncation fail. Anonymous grants (PR7) and recent lookups still forget, which can show an old name but loses no byte.

**Tests.** `tests/regressions/mappings/test_delayed_append.py`; `KernelInodesTest.SizesBeyondTheHistoryStayPossibleAndRecent`.

**Cost.** After 256 changes of size by other mounts, overwrites in that range read `/proc`.
