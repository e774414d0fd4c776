# The command path

## Problem

Lists of operation IDs in the client and the leader decided which commands got an intent, a confirmation or a session, so a new
command silently got none. Three nested loops repeated a command on `ERESTART`, `ETIME` and `EKEYEXPIRED`, and the write-back
tested `ETIME` too. `ShardLeader` had 1,047 lines and seven jobs. The simulation sent raw commands, so it covered none of this.

## Options

The options that were not chosen were only reasoned about.

| Question | Chosen | Not chosen |
|---|---|---|
| Properties | Fields of the descriptor. A mount's command must state its intent and confirmation, or it does not compile | Refusing a command without intents at the leader: benchmarks and model mounts send raw commands |
| Typed errors | Three error codes, which `encode_error` maps to the old errno values. Stored replies and 1fbb2f0's programs see the same bytes | New wire codes from version 4 on: a mount of 1fbb2f0 may run after the version has risen |
| Retries | `run_command`, with steps to authorize, observe and send. The write-back stays a state machine, and tests the typed error | |
| Leader | Five classes under one mutex | A mutex for each: grants, revocations and intents must be ordered with each other |
| Simulation | The blocking client runs on threads that take turns, so a seed still replays | An asynchronous client would add callbacks to every FUSE handler. `ucontext` needs annotations for each sanitizer |
| Old programs | A heartbeat without `seen_positions` or `confirms_inode_revocations` identifies a client from before 1fbb2f0 | A new wire version would also refuse 1fbb2f0 |

## Results

730 seeds of the new workload found no violation; 700 of them took 191 s on a loaded machine. The tests found a mount without
intents on entries (RM2) in 2 s, one without intents on records in 9 s, and one without preconditions in 12 s.

## Mistakes

- After the split, `announce_transfer` locked the mutex twice. The cluster tests passed, with a teardown of 16 s instead of 3;
  a unit test and the simulation showed the deadlock.
- One fallback "for an older leader" also served the unit tests' registry, which lacks the lineage module. Deleting it broke two
  tests that add a shard.
