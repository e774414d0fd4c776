# Shorter builds and test runs

**Problem.** `.ci/run` took 33 minutes on 32 cores and reported lint last, and no smaller target gave a useful answer. A full
build costs 77 CPU minutes, and the cluster tests had 317 worker-minutes, mostly spent waiting.

| Change | Its own effect | Kept |
|---|---|---|
| clang-tidy 22 in place of 19, which also analyzes the libraries' headers | 5 to 11 s for a file in place of 24 to 42; about 45 CPU minutes in all | Yes, without four of its new checks |
| Daemons exit without waiting for the metrics server's poll interval | `cluster down` had taken 2.5 to 3.7 s, in every cluster test | Yes |
| Longest tests first, from `tests/durations.json`; 16 workers for regression tests | Regressions in 502 s and integration tests in 505 s, side by side | Yes |
| Only upgrade tests build the released programs | Three builds fewer for every other target | Yes |
| Lint, the sanitizer build and the cluster tests all at once, with compilers at `nice 19` | 22.6 minutes, but three cluster tests failed that pass without the compilers: a migration passed its 120 s limit, a tier filled 3.6% short of `df`'s figure, and one that was not diagnosed | No |
| All compilers and unit tests first, then the cluster suites side by side | 33 minutes with a warm compiler cache, beside a fault run. Three tests passed their time limits: 12,000 creates took 211 s, against about 80 beside fewer tests | No |
| The same, with one suite at a time | 28 minutes, of which the cluster suites take 20. The target of 20 minutes needs shorter set-ups, not more workers | Yes |
| Clusters in `/dev/shm` for six integration tests that make thousands of serial creates, and test no disk | On a loaded machine, five of them had passed the 300 s limit. In memory, 12,000 creates took 24 s at a load average of 116; the growth test took 17 s instead of 93 | Yes |
| A precompiled header of the standard library, Abseil, spdlog and protobuf | Four files: 6.6 to 4.3 s, 9.2 to 7.3, 13.7 to 10.9, 21.1 to 21.1 (one run each, loaded machine). The header has 179 MB, and ccache needs sloppy settings for it | No |

The guess that `nice` would protect the tests was wrong. Background threads of the daemons run in the idle class, whose
weight is lower still, so any compiler comes before them.

Parsing is the smaller part of a build: with the precompiled header, code generation at `-O2` remains. What helps most is
that a change touches few widely included headers, since one change of `inode.proto` rebuilds nearly every file.
