# VC6: one `read` mixed two other mounts' overlapping writes

**Found by.** An independent, model-run test: 15% of the reads of a record that four mounts kept replacing, and 5% on cba6541.

**Cause.** The layout cache knew only the range of the mount's own commit. A longer read took that prefix from the cache, and fetched the remainder at a later data version.

**Fix.** A read uses the cache only if that knows all of its range. Otherwise it fetches the whole range, in the request that it needed anyway.

**What failed.** The first version asked for the known end and for the slice in two calls, between which a commit can shorten the known range.

**What remains (reasoned).** A read can still join two data versions, at a multiple of 512 bytes: if it spans more extents than one slice or reply holds, or several FUSE requests. So can the parts on both sides of this mount's unsaved bytes.

**Test.** `tests/regressions/data/test_torn_read.py`.

**Cost.** That reply can repeat extents that were cached. Not timed.
