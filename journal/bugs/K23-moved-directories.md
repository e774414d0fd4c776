# K23: stale paths after another mount's move (open)

**Found by.** The project's own documents listed it.

**Symptom.** `getcwd` and `..` give the old path or `ENOENT`; some calls give `ESTALE`.

**Cause.** The kernel answers from its dentries, and FUSE has no notification that moves one.

**Tried.** Nothing beyond the three earlier designs.

**Test.** `tests/regressions/names/test_stale_kernel_state.py` shows the `getcwd` case, expected to
fail.
