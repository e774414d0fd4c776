# Full tiers, and true capacity figures

## Problem

Random rewrites left a tier at ENOSPC for good with 12% live data, and deleting 90% of a full tier's
small files freed nothing. Reading the code gave six causes.

1. Only placement knew the reserve. Its cluster map is seconds old, and an open segment kept growing
   to 64 MiB a fragment, so mounts filled depots to the last byte.
2. The reserve of a 512 MiB depot is 10 MiB. Even intact, it could not hold the live part of one such
   segment.
3. Compaction made tasks for files and served them in inode order. It spread the reserve over many
   segments and emptied none.
4. It skipped segments that were at least half live, staged, or used by a file with another policy.
5. Repair, defragmentation and every migration within one tier could use the same reserve.
6. Bytes that were appended but never committed, as after a quota's refusal, were unknown to the shard.
   One small file could pin a whole segment of them.

## Options

Only the chosen ones were built. The others were rejected by reasoning, so they have no measurements.

| Question | Chosen | Rejected |
|---|---|---|
| A segment exceeds the reserve | Limit fragments to half a reserve unit, which is 64 MiB from 55 GiB a depot | A reserve of 64 MiB is 12.5% of a 512 MiB depot. Punching holes breaks the fragment checksums that repair verifies |
| Unit of work | Whole segments, planned in memory | Sorted file tasks: a file has extents in many segments, and its queue may be paused |
| Layout of the copy | That of the source | The file's policy may be unplaceable, and would override a pause, limit or cancellation |
| Segments that are more than half live | Scan all segments while space is scarce | An index by live fraction adds writes to overwrites, and needs a backfill |
| Uncommitted bytes | The writer reports its length when it finishes | Truncating allocations: the depot's index relies on lengths that never decrease |
| Usage by actual tier | Read the extents of the backlog when asked | Counters by location: `chown` would take time in proportion to the file (I9) |

Keeping the source's layout created a race. A migration treats a range that no longer maps to its
source as overwritten, and so as conforming. After a compaction it is not, and the job would have
succeeded with unmigrated bytes. Claims cannot prevent that, because an expired claim may still swap.
The shard now marks such segments and answers `OUTCOME_PARTIAL`.

## Measurements

One run each on a shared 32-core machine under other load, without throttles: 4 shards, 2 migrators,
a tier filled to ENOSPC with 128 KiB files, of which a random part was then deleted.

| Tier | `df` before | Written | Deleted | First available | Settled | Copied | Available then |
|---|---|---|---|---|---|---|---|
| 6 × 256 MiB, 3 copies, one directory | 499 MiB | 500 MiB | 40% | 10 s | 25 s | 212 MiB | 176 MiB |
| The same, 8 directories | 499 MiB | 499 MiB | 10% | 20 s | 45 s | 345 MiB | 47 MiB |
| 12 × 128 MiB, 6+3 | 998 MiB | 529 MiB | 30% | 10 s | 20 s | 603 MiB | 605 MiB |

Copying stopped in all three. Each shard then had a budget of half the free space. In the second row
the available space fell from 9 MiB to 0 once: the copies of four shards held it until their sources
were released. That was first judged harmless, until a test's write of half the space that `df` showed
failed with ENOSPC. Dividing the budget by the shard count would slow a tier whose data is on one shard,
so a shard's share is now its candidates' fraction of the used space:

| Deleted | Directories | First available | Available after 25 s | After 60 s | Fell to 0 again |
|---|---|---|---|---|---|
| 40% | 1 | 10 s | 136 MiB | 144 MiB | No |
| 40% | 8 | 5 s | 163 MiB | 164 MiB | No |
| 10% | 8 | 20 s | 4 MiB | 34 MiB, still rising | No |

With two depots of 256 MiB and two of 64 MiB, `df` showed 125 MiB for three copies, and 28 files of
4 MiB fitted. The sum of the free space over three is 213 MiB.

With depots of 40, 40, 80, 160 and 320 MiB, `df` showed 156 MiB and 131 MiB fitted: random placement
filled the small depots while the two large ones had space. Lowering the figure would have kept the waste.
Placement now always includes the hosts that the figure assumes in every segment, and a simulated fill
ends within 2% of it. On the same five depots, 151 MiB fitted.

## A tier without its reserve

Format version 1 filled depots to within 12 KiB. After the upgrade, deleting 90% of the 48 KiB files
freed nothing in 40 s.

| Option | Result |
|---|---|
| Punch holes in dead ranges | Not built: parity needs the dead cells, and the scrub would report damage |
| Let compaction exceed `capacity` | Not built: no help on a full file system |
| Compact to fewer copies | Not built: lowers protection |
| Put the fragments that do not fit on other tiers | Chosen: four 64 MiB depots were 90% free and `ok` within 20 s, and a 6+3 tier too |

A cluster of one tier still needs a deleted large file or added capacity.

## Wrong guesses

- The third row was expected to fill as the others did. Its files are smaller than a stripe, so they
  were staged as four copies, overflowed from `ssd` to their own tier, and filled that too. The staged
  queue could not free it: its next order had sources on `ssd`, so it needed space. Compaction now codes
  staged segments that are on their own full tier.
- Truncating 1.5 MiB files to 800 KiB was expected to free 47% of a 6+3 tier of 64 MiB depots, and freed
  less than a third. A segment there is one stripe, two such files do not fit in one, and a short stripe
  keeps full parity cells. The loss is below one stripe for each segment.
