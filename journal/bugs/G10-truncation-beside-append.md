# G10: an untraceable `ftruncate` gave `EAGAIN` beside one append

**Found by.** The stress test of [G9](G09-append-after-truncation.md). The fix for [K3](K03-rollback-without-thread-id.md) caused it.

**Symptom.** 3 of 5,978 truncations to 0 failed while another mount only appended.

**Cause.** The size at the removal was read after the recent sizes had been reset. An append in between made the
file's real size at the reset look like a later one.

**Fix.** That size is read before the reset. None of 24,000 truncations failed then.

**Test.** `test_appends_beside_truncations_leave_no_hole` in `tests/regressions/mappings/test_undetermined_writes.py` fails on such an
error. It is a race, which one run seldom shows.

**Cost.** None (reasoned).
