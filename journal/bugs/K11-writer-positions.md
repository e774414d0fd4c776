# K11: a depot could lose the evidence of a rollback

**Found by:** the project's own earlier review, which listed it as a known limit.

**How it showed:** If `writer_positions` could not be written, a restart forgot the positions.

**Cause:** The checkpoint ignored the failure and freed the journal. On a full disk it overwrote the file in
place.

**Fix:** The checkpoint fails instead, so the journal keeps the positions. A renewal confirms them without
needing space, and the checkpoint then has nothing to store.

**Test:** `JournalKeepsThemIfTheirFileCannotBeWritten` in `tests/unit/depot/writer_positions_test.cpp`.

**Attempts and cost:** A depot that starts on a completely full file system refuses appends until its first
renewal (reasoned).
