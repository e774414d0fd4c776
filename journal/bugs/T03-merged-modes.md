# T3: two `chmod` calls leave a mode that neither set

**Found by.** An independent model-run retest of the fixes for names, permissions and times.

**Symptom.** From mode 2700, `chmod 0700` and `chmod 2777` on two mounts gave 0777 (110 of 200).

**Cause.** The fix of R52 took every request that only cleared setuid bits for the kernel's own.

**Fix.** An owner's request sets the whole mode, unless `/proc` shows another system call than `chmod`.

**Test.** `tests/regressions/names/test_permission_races.py`.

**Cost.** Reasoned: a read of `/proc` for such a request.
