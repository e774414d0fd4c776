# J20: a mapped read of the last page stalled for 1 s beside two mounts' appends

**Found by.** A trace of long calls; [revocation-stalls.md](../revocation-stalls.md) has the cycle.

**Fix.** It had been fixed without notice before release 1fbb2f0. Since 44f4e3f1, a commit gets its reply before its revocations are complete, and only a flush waits for them. That is the option that the trace
had favoured. The releases below bracket that commit; it was not bisected.

**Check.** On each of two mounts, three processes append 1 to 2,000 bytes for 12 s. One mount's then call `fstat` and read the last byte through a mapping, and the other's call `fsync`. All ran on 2 cores of a loaded machine.

| Program | Rounds of one mapping process | Its rounds over 0.5 s |
|---|--:|--:|
| 6163211 | 12 | 8 |
| 17f7a9b | 25 | 8 |
| 1fbb2f0 | 798 | 0 |
| Now, three runs | 810, 794, 747 | 0 |

No read gave a zero. With one process on each mount, even the old releases did not stall here, which at first looked like a failure to reproduce it.

**Test.** None, since only a duration shows it.
