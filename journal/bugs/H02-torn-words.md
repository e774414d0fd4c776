# H2: a commit of mapped stores ended within a word

**Found by:** an hour of the history check at 5acece8, seed 9101.

**How it showed:** One 8-byte word held half of an old record and half of a new one. The store had been reported as lost,
at the end of a room's outage.

**Wrong guess:** That write-back had raced with `memcpy`, and that the checker should accept a torn word in a failed
write. The log refuted it: 5,366 lost bytes are exactly 895 runs of changed bytes, the limit of one commit.

**Cause:** After a conflict, a page is saved as its runs of changed bytes ([K2](K02-whole-page-write-back.md)), and a
batch ended after any run. The first commit failed and the second succeeded. With no fault at all, another mount read such a
word between the two commits; for an array of floats that is a value which nobody stored.

**Fix:** Mapped stores are split between commits only at multiples of 512 bytes, as a disk would tear them. A whole page
can have 2,048 runs, which no commit holds.

That alone left the test failing. A read of many extents takes several replies, which can be of different data versions,
and these also ended after any extent. They now end at the same boundaries.

**Test:** `tests/regressions/mappings/test_torn_words.py`, which failed 3 of 3 runs before. The checker is unchanged.

**Cost:** Reasoned: up to twice the commits for pages that are saved as runs.
