# ThreadSanitizer and the fuzzers on the paced, upgradable code

## Problem

Neither had run since paced connections, position files and format version 2 were added, and
`common_test` crashed under ThreadSanitizer.

## ThreadSanitizer

It reported no race in exnode. Its findings were in the tests:

| Symptom | Cause | Change |
|---|---|---|
| `common_test` crashed before `main` | The runtime calls `getpagesize` while it starts, and a test defines that function. Wrong guess: the time namespace of the clock test | The function is not instrumented |
| A race on spdlog's default logger | The guard of its lazy initialization is in an uninstrumented library | Tests initialize it before `main`. A suppression would also hide real races in log calls |
| `client_data_test` threw `out_of_range` | A slow run lasted until the client reported its dead depots, an operation that the test's shard lacks. Wrong guess: a segment missing from the layout cache | The fixture answers the report |
| The mount grew by 388 MiB against a limit of 300 | Shadow memory | That build's limit is five times higher |

At a load average of 150 on 16 cores, two suites passed their 600 s timeout and two tests that depend on
timing failed. The same binaries passed on another machine. `bench.site` with 128 MiB ended there with EIO
from `fsync`: an upload had stalled for 24 s, which overload may do, and its next error was of another kind,
for which the 20 s of `write_timeout` had already passed. With 24 MiB it migrated and verified its files.

## Fuzzing

No target reached piece headers, position files, the map file or format version 1. `paced_stream` and
`state_files` are new, and `shard_operations` starts at either version and raises it at a random step.

| Target | Inputs in the last run of 10 to 11 minutes |
|---|---|
| `rpc_frames` | 3,877,736 |
| `paced_stream` | 1,204,468 |
| `raft_log` | 886,827 |
| `depot_files` | 177,067 |
| `state_files` | 1,128,549 |
| `configuration` | 2,108,114 |
| `shard_operations` | 19,752 |

**A later frame at the start of the Raft log was accepted.** Frames are numbered, but the first one that
recovery reads has no predecessor to compare with. File 1 must now start with frame 1. Once file 1 is released,
the same damage to the oldest file is caught only if entries are then missing: a complete check needs the
frame's offset in its header, which is a new format. It takes a misdirected write and the loss of the original.

**A false alarm.** The CRC32C of four 0xff bytes and any number of zeros is 0xffffffff, so the fuzzer made a
valid position record out of a damaged one. The target now accepts a record whose checksum is valid.
