# J21: a `sendfile` gave `EIO` in the one-hour fault test

**Found by.** The [history check](../history-check.md), with seed 41002.

**Symptom.** `EIO` after 2.0 s, without a log entry. The call began 10 ms after a truncation that took 1 s.

**Cause.** Inferred to be the cycle of [R18](R18-sendfile-zeros.md), which has each of these signs. The read-ahead fails after 1 s, which ends the truncation's wait, and the kernel's second READ fails after
another. At 0e35c06e that error was not logged. The run with seed 41002 was not repeated.

**Fix and test.** Those of R18's third fix.

**J22,** a short `sendfile` while the host was frozen, is still untraced. A freeze of the host includes the watchdog, so the fix of [K18](K18-stale-without-lease.md) for a paused mount does not apply.
