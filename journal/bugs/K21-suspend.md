# K21: old values for 250 ms after a suspend (open)

**Found by.** Documented as a limit; never observed.

**Symptom.** By reasoning, a program can read old names, attributes and pages just after a resume.

**Cause.** The kernel counts timeouts in jiffies, pages have none, and a program can run before the mount
does.

**Given up:** a load from a mapped page runs no kernel code, so only a drop that precedes the program's first instruction
would help, and a resume does not order the two. In a trial, the stopped mount and watchdog were continued just before the
program's first load. It was stale in 8 of 8 rounds, for 4 to 17 ms. No suspend was tested, since the test kernel has none, and
nothing was tried for names and attributes.

**Test.** An expected failure in `tests/regressions/mappings/test_two_mounts.py` stops mount and watchdog,
which shows it for pages only.
