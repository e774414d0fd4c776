# Independent tests of cf461f4a

Three independent, model-run tests had an hour each, on a heavily loaded machine. They found 23 bugs, 11 of them regressions from fixes and speed work since cba6541.
[bugs/](bugs/) has each. Commit messages name VC and VD as QC and QD, prefixes that older bugs already had.

| Part | Finds | Runs without a loss of saved data |
|---|---|---|
| The core, against each promise | VC1 to VC6 | Three history checks with 417,000 calls and 150 faults; four runs of 5 to 12 mounts with 236 faults; five with changes of membership, old and empty disks |
| The speed changes | QS1 to QS6 | Nine runs of 3 to 5 minutes with jobs, rules, snapshots, faults and daemons of cba6541; 58 rounds of lapsed leases; the hourly merge, in a build with an interval of 4 s |
| The operator's tools | QO1 to QO11 | Rolling upgrades under load, restores during changes of membership, 38 power losses of the archiver, revocation, key rotation and drains |

Of 52 promises that nobody had checked, 14 held in one direct check, and 5 in the project's own tests. The other 33 are mostly about speed, memory and packaging.

## Results without a verdict

| Result | What is known |
|---|---|
| Once, with a room down, a write that `syncfs` had followed was lost | The checker takes `EDQUOT` from `syncfs` for success, and does not log it. If the call returned 0, another `syncfs` of the same user may have taken the one report (J40). Not reproduced |
| Eleven waiters got a lock out of order | The cores were overloaded |
| A tier stayed full for 180 s after `rm` | The workload's snapshots probably held the bytes |
| One `prefetch --wait` left no copy | A watermark was evicting |
| Twice, a full `incremental-rsync` beside renames never ended | Not traced. Beside changes, `rsync` also often exits with 23 |
| One lossless restore lowered a project's count by one inode | Probably QO1 or RT11 |

## Leads

- After a rollback of shard 0 alone, a scheduled snapshot may delete other shards' later snapshots before the rollback is accepted (by reading).
- A process that empties a directory and renames another over it got only the empty one back from `trash restore`.
- Calls below directories that another mount keeps exchanging ran at half the rate of cba6541, in one run each.
- `FIONREAD` gives the old size on a paused mount.
- `listxattr` hides `trusted.*` from a caller with `CAP_SYS_ADMIN` that is not root. `chown` with `CAP_CHOWN` alone keeps a setgid bit that ext4 clears.
- Jobs to `mirror` took 15 to 33 s beside 245 paused jobs, against 2 to 7 s to `capacity`.
- `migrate` with 5,000 paths of 1,000 files reported 1,904 files.
- Not tried: the long holds of heartbeats, which need many mounts; the link pacer on shaped links; a real maintenance window.

## Retests of the fixes, at 0c405ea1

Three further independent, model-run tests had 30 minutes each. They found 15 bugs: six that a fix had caused (QM1, QR1, QR2, QR5, QR6, QR8), and nine that it had left.

| Part | Finds | Held | Not tried |
|---|---|---|---|
| Mounts | QM1 to QM5 | NP1, also through NFS; VC1 to VC5; RC6; K48; J37; J52; ordinary programs on a user's mount | PM4; NW3 with rings; a full `TMPDIR`; partitions; root squash |
| Metadata and jobs | VD1, VD2 | J50 with up to 524,000 extents beside snapshots, migrations, failovers, restores and upgrades; ND3; QS3 to QS6 | NP2; NP3; the exact triggers of QS1 and QS2; quotas during a trim |
| Backup, trash and space | QR1 to QR8 | 16 restores under load and kills; J35; QO2 to QO4, QO6, QO8 | NB12; `meta restore --shards` beside running depots; depots at new addresses |

One history check of 150 s passed. A second was interrupted by its caller's timeout, and has no verdict.

They also saw these, without a test:

- After a pause, `FIONREAD`, `splice` and `SEEK_END` locks on writable handles can use an old size, as in K18.
- On a user's mount, a pause gave a false denial by `access` below an unsearchable directory, and `EIO` from `sendfile` when the root was unsearchable.
- A limited user's creates fell from 8.6 to 5.2 a second after the fix of NL3, in one run.
- One paused depot delays a restore by 60 s.

A fourth retest, of the later fixes, found VQ1 to VQ5. J53, RC4, QM1, QM4 and QM5 held. Two of them came from the second attempt on [K50](bugs/K50-posix-gaps.md), which was withdrawn.
