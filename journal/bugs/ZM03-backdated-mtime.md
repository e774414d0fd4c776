# ZM3: `make` keeps an output that was built from old bytes

**Found by.** An independent model-run test of the client.

**Symptom.** `make` on one mount read an input while another mount had an unsaved write to it. After that mount's
`close`, every `make` found the output up to date.

**Cause.** The commit stored the time of the write as mtime. The fix of [T1](T01-backdated-ctime.md) advanced only ctime.

**Fix.** If another mount may have read the file, the commit advances mtime too, unless a later call has set it.

**Test.** `tests/regressions/names/test_incremental_backup.py`.

**Cost.** In those cases `close` changes mtime as well as ctime.
