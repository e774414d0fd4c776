# NW5: a distant writer blocked another mount's write without a bound

**Found by.** An independent, model-run test of the fix of [SC1](SC1-shared-append.md), which caused it.

**Symptom.** While a mount whose requests took 0.6 s wrote a file, another mount's synchronous write waited for as long as that lasted, 50 s. Release cba6541 took 8 to 11 s.

**Cause (from reading).** On that link the leases lapse in each heartbeat cycle. A revocation's retry waited for the renewal, so the next lapse voided each grant before its reply
arrived. An old series of retries could also join a new one, and so never run out of attempts.

**Fix.** A retry no longer waits for the renewal, and needs no request if an earlier grant has become valid. Only a revocation's first retry joins another series.

| Variant | Longest writes in four runs, with delays of 0.59 to 0.7 s |
|---|---|
| During a lapse, every fourth attempt sends a request | 1.2, 15, 20 and 29 s |
| Every attempt does (chosen) | 1.2, 6.7, 11 and 22 s |

**The second fix.** Those writes still waited for up to 64 round trips of the distant mount. [A lapse no longer voids a grant](../lateness-without-load.md#leases-after-a-lapse), so a revocation now ends with its first one.

| Delay, s | 0.59 | 0.6 | 0.65 | 0.7 |
|---|--:|--:|--:|--:|
| Longest write in 50 s before, s | 1.9 | 8.8 | 4.6 | 7.1 |
| After | 1.4 | 1.8 | 2.0 | 2.1 |

That is one run of each, all at the same time on four loaded cores.

**Test.** `tests/regressions/mount/test_writer_beside_distant_mount.py`, whose limit went from 30 s to 4.
