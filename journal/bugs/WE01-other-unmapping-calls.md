# WE1: a 32-bit `munmap`, or `MAP_FIXED`, did not wait for its stores

**Found by:** an independent model-run retest of the fix for YM5.

**How it showed:** Without a fault, an exited job's store replaced another mount's synced bytes in 1 or 2 of 20 runs, and with `MAP_FIXED` later in 8 of 20.

**Cause:** The mount delays a page write only for calls that it recognizes as unmapping, and knew only the native numbers.

**Fix:** It knows the i386 numbers too, at no cost to other programs.

**Still open, as part of YM5:** `mmap` with `MAP_FIXED` over the mapping. `mmap` of the file itself writes one page at a time,
and a commit for each took minutes, so that call is exempt. Telling the two apart by their arguments was not attempted.

**Tests:** `test_32_bit_unmapping_waits_for_its_stores` and the expected failure `test_replaced_mapping_waits_for_its_stores`, in
`tests/regressions/mount/test_closed_mapping.py`.

**Later:** the delay [no longer depends on the call](../store-merge.md), which fixed `MAP_FIXED`.
