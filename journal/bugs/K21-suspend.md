# K21: old values for 250 ms after a suspend (open)

**Found by.** Documented as a limit; never observed.

**Symptom.** By reasoning, a program can read old names, attributes and pages just after a resume.

**Cause.** The kernel counts timeouts in jiffies, pages have none, and a program can run before the mount
does.

**Attempt.** None. No suspend was tested.

**Test.** An expected failure in `tests/regressions/mappings/test_two_mounts.py` stops mount and watchdog,
which shows it for pages only.
