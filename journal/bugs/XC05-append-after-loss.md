# XC5: an asynchronous append left zeros after a lost write

**Found by:** an independent model-run test of the core.

**How it showed:** After a lost write, while an older handle is open, an asynchronous `RWF_APPEND` on a new handle leaves zeros in place of the lost bytes.

**Cause:** The kernel's size still included the lost bytes, and the commit checked only for overlap.

**Fix:** If all requests of the `io_submit` are such appends, the mount appends. Any other write that may be an append
gets `EIO` if it would leave a hole over a pending loss.

**Failed attempt:** The shard first refused every such write past the end; see [G9](G09-append-after-truncation.md).

**Test:** `tests/regressions/mappings/test_append_after_loss.py`; `test_append_flag_leaves_no_hole_after_a_loss` in
`test_asynchronous_io.py`.

**Cost:** A plain write of [G5](G05-plain-aio-writes.md)'s kind at the lost end fails too, while the loss is pending.
