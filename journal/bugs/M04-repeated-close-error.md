# M4: `touch` failed until an `fsync`

**Found by.** An independent model-run test of the mount's fixes.

**Symptom.** After one lost redirection, 5 of 5 `touch` calls gave `EDQUOT`.

**Cause.** R5's first fix never counted the `close` of a handle that had not written. Accepting that cost
was a wrong guess.

**Fix.** There are three levels of report: such a `close`, that of a handle that has written, and `fsync`.
Each fails once, unless a higher one has.

**Test.**
`tests/integration/test_write_back.py::test_background_loss_fails_the_reader_of_its_bytes_and_the_next_close`.

**Cost.** One loss gives up to three errors on later handles.
