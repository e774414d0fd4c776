# QB2: a paused mount stalls another twice

**Found by.** An independent model-run retest of the fix for [RM2](RM02-late-rename-of-open-file.md).

**Symptom.** A mount was paused in a rename that collided with another mount's. That one took 1.27 s, and its next listing 1 s more.

**Cause.** An intent's timeout began once its revocations had settled, and those waited for the paused mount's own lease.

**Fix.** The timeout begins when the declaration arrives.

**Test.** `test_paused_mount_stalls_lookup_once` in `tests/regressions/names/test_delayed_commands.py`.

**Cost.** Reasoned: a change that has waited for a paused mount is refused once and repeated.
