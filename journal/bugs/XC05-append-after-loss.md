# XC5: an asynchronous append left zeros after a lost write

**Found by:** an independent model-run test of the core.

**How it showed:** After a lost write, while an older handle is open, an asynchronous `RWF_APPEND` on a new handle leaves zeros in place of the lost bytes.

**Cause:** The kernel's size still included the lost bytes, and the commit checked only for overlap. Another mount's
truncation left such a hole too.

**Fix:** If all requests of the `io_submit` are such appends, the mount appends. From version 3 on, the shard refuses
any other write that may be an append, with `EIO`, if it would leave a hole.

**Test:** `tests/regressions/mappings/test_append_after_loss.py`; `test_append_flag_leaves_no_hole_after_a_truncation` in
`test_asynchronous_io.py`.

**Cost:** A plain write of [G5](G05-plain-aio-writes.md)'s kind also fails if another mount truncates the file before its
commit.
