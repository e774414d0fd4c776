# QC1: another mount's truncation ended programs that wrote to the file

**Found by.** An independent model-run retest of the fix for [G9](G09-append-after-truncation.md), which caused it.

**Symptom.** Untraceable `bash`, `seq` and `tee` exited with `EINTR`, and `dd` with `EIO`.

**Cause.** Their plain writes were refused as possible appends. The first tests repeated a call after `EINTR`; `stdio` does not.

**Fix.** An untraceable caller's write may begin after the end of the file. That opens G9 again for such callers.

**Test.** `test_untraceable_program_survives_truncations_of_its_output` in `tests/regressions/mappings/test_undetermined_writes.py`.
