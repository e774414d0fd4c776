# Merging mapped stores with other mounts' writes

**Problem.** Stores that were unsaved at their program's exit replaced another mount's later, synced bytes
([YM5](bugs/YM05-store-after-close.md)). [The design](../docs/internals/mount-pages.md) orders them at their page's WRITE.

| Option | Result |
|---|---|
| Compare values only (a prototype) | Passed YM5's tests, but cannot see a later `write` of the old value |
| Use only the shard's changed ranges | Rejected by reasoning: whole pages cover bytes that nobody stored, which was [WC1](bugs/WC01-disjoint-stores-lost.md) |
| Exact ranges where the shard has them, else values | Chosen |
| Order stores at their page's last validation (the prototype) | Rejected by reasoning: on a paused mount, a later store would silently lose to an earlier write |
| Commit unconditionally after 8 conflicts (the prototype) | Loses the later write. Unlimited retries could starve, so the mount marks the range as shared |
| Delete the delayed replies that make an unmapping wait | Rejected; see below |

**What no merge can fix.** A store of a byte's old value leaves its page equal to the copy, so not even its own mount learns of it. An
earlier unsaved store then replaces it; `test_later_write_of_old_value_replaces_unsaved_store` keeps that as an expected failure. Only
the wait at the unmapping prevents this, so it stays. Without it, the case would need no fault.

**The caller is no longer inspected.** The delay was skipped if `/proc` showed a call such as `mmap`. That missed `MAP_FIXED`, and
newer kernels omit the PID. A series of single-page writes now gets at most 16 delays.

**A loss that the merge caused.** A `read` into a mapping passes its bytes to the write-back without a copy of the page. The first version
merged them against zeros, so any whole page from another mount removed them, silently. No regression test noticed; the history check
found three such losses in ten minutes, and as many in 30 s with only its mapping clients. Those bytes are now ordered as a `write` is.
`LaterPageKeepsTheBytesOfAReadIntoTheMapping` tests that. After the fix, those clients ran for 5 minutes and the whole check for 10 without a violation.

**Other remainders (reasoned).** Once the shard has forgotten the changes, only values are compared. Before metadata version 4 that
is always so, and a mount that keeps committing a page can delay another's commit without a bound.

**Cost (not measured).** Each conflict adds a query, and a read from the depots if whole pages overlap the stores.
