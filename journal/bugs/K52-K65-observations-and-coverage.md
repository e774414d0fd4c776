# K52 to K65: unexplained observations and gaps in the tests

**Found by:** a model-run review of the project's own journal. None is a reproduced bug yet.

| ID | Subject | State |
|---|---|---|
| K52 | Memory grows in fault runs | Seen again in an hour at 9aad782: outside its buffers, a metadata node rose from 47 to 85 MiB. That is the block cache (`K52-metadata-memory.md`) |
| K53 | Failures under emulated Linux 6.1 | Not seen again, also at 5acece8 in all of `coherence`, `directory_moves` and `posix_model` and in 52 regression tests of the mount. Five of those failed because they need buffered writes or shared mappings, and now skip. The cause is still unknown |
| K54, K56 | Timeouts and stalls in the stall benchmark | Three rounds at fc2641b, without a time limit and at a load average of 120 to 190, ended after 350 s with no failed operation. That exceeds the 330 s limit of the old runs, which explains their end without a hang. Restarting depots stalled for at most 0.04 s. Two of 27 events missed their target on that loaded machine: a planned restart (0.23 s), and one beside a paused mount (1.45 s). They were not traced |
| K55 | Unexpected bytes from a corrupt range | An independent model-run test made 180 such reads, and got only `EIO`, the right bytes or a right prefix. That supports a short read. `tests/regressions/data/test_corrupt_range.py` now requires `EIO` or a right prefix |
| K57 | Wrong bytes whose causes were only inferred | Not seen in 473,000 further checked calls. Directed tests show nothing either: five kinds of read at a growing end beside attribute changes and failovers (`mappings/test_growing_file.py`), and a depot without the fault library on a failed disk (`data/test_failed_disk.py`), both in `tests/regressions`. The old fixes were not reverted to confirm their causes |
| K58 | Failures under extreme load | TSan was not repeated at that load. The fixtures of all three formats open, and the unreadable one predates the first release. The failed claims of rebalancing move and weaken nothing, so they break no promise |
| K59 | An hour of the history check failed on a slow depot stop | That is R46 |
| K60 | Calls and faults that the history check omits | It now has handled signals, killed callers, a created policy, reads into mappings, stores beside writes, `SEEK_DATA` under dirty pages and resizes through old handles. The rest of that row has only directed tests |
| K61 | Tests outside the gate | The exhaustive and upgrade tests are in it. TSan, Linux 6.1, guided fuzzing and real programs are not |
| K62 to K65 | Torn writes, the simulation's reach, untried platforms, skipped tests | Unchanged |

## Checks that had been weakened

| Check | State |
|---|---|
| Any fault since a handle's open excused a lost write | Only a fault that overlaps the write does |
| A mount's clock jump excused its errors and stale pages | It excuses nothing |
| A critical `status` passed for every caller of the harness | Only for those that poll |
| `FILE_COUNT` of `test_open_files.py` was halved | Restored; it passes |
| The link simulation got 10 s to use a larger capacity | 5 s again. The first probe now follows after 4 s instead of 8 s, which costs one more short queue |
| An old reader's `fstat` became a path's `stat` in `test_write_back.py` | `fstat` is asserted again, before and after the reader's error (`../history-check.md`) |
| One disk fault excuses missing allocations on all depots | It excuses one for each lost disk and degraded segment |
| P4 is not checked after `policy unset` | A file may then have only the policies that the rules lead to; one with the created policy keeps it, and P4 |
