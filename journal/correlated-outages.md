# Correlated outages

## Problem

Eight SSD depots in two rooms were 70% full, and room b was stopped for five lease periods. Each of its depots became
lost, and repair rebuilt every copy in room a, with access to more space than users have.

| | Before | After |
|---|--:|--:|
| A job's writes that got `ENOSPC` | 114 of 192 | 0 of 231 |
| Rebuilt or moved | 210 MiB | 285 MiB |
| Fill of rooms a and b, 45 s after the return | 99%, 42% | 80%, 61% |
| Files with a copy in each room, of 89 | 35 | 89 |

Each column is one run on a loaded machine. The second includes the moves that refill room b.
Before, nothing moved the 54 files back: rebalancing began only below half of a
depot's share, ignored rooms, and waited for a shard without any other claim.

## Options

They were compared by reasoning.

| Question | Option | Result |
|---|---|---|
| What to rebuild | Nothing while a whole room is absent | Half of the mirrored files would rest on one copy for the whole outage. It also needs a threshold for "whole", and misses a rack |
| | Everything, up to the migration reserve | Room a still ends at 94.5%, and one shard's needless rebuilds take the space of another's urgent ones |
| | Everything, up to a fixed fill such as 80% | A tier at 85% would never rebuild a single failed disk |
| | **Endangered segments always; others leave the absent fraction of the tier free** | Chosen. It has no threshold, and does not change the repair of one failed host |
| How to restore the spread | Make it a placement rule, so that segments count as misplaced | Files would be reported as not compliant with a policy that has no room rule |
| | **A scan that plans optional moves** | Chosen. It moves a fragment only if the segment then survives a room |
| When maintenance ends | By each reader's wall clock | A wrong clock on one host would disagree with the others |
| | **Shard 0 removes the window from the map** | Chosen. The repair delay starts then, so `maintenance stop` is safe while depots are still starting |

Rebuilding one copy of a mirror with two in the absent room leaves the third copy there. So the urgent rebuilds alone keep the spread.

Depots in maintenance still get new data while they are up. Avoiding them would put everything written in a long window into one room.

## Wrong guesses

- That the absent fraction could apply to a depot's capacity. On a file system that other data had mostly filled, nothing was then rebuilt, although the depots were nearly empty
  (`test_depots_out_of_service_are_rebuilt_and_return`). It now applies to the depot's used and free bytes.
- That checking the spread when a rebalancing move is planned suffices. Two moves of one segment each passed, and together emptied a room. The check is now repeated for each claim.
- That a move's target must never be much fuller than its source. After an outage the surviving room is the fuller one, so segments that
  were then written to the other room alone [stayed there](bugs/spread-into-fuller-room.md). The limit now applies only to rooms that are too small.
- That the order of repairs suffices to protect users' space. Urgent rebuilds [filled two of four depots](bugs/rebuild-fills-some-depots.md).

## What remains

- Endangered segments may still fill a tier: with mirrors in two rooms, they add a third to the remaining room's bytes.
- A room's depots return one by one, and the absent fraction falls with each. Deferred rebuilds then start, for the seconds until the last one is back.
- Shards do not compare their backlogs, so one shard can rebuild segments with two spare fragments while another has some with one.
- The scan for spread reads all segments: 11 hours for 100 million in a shard (computed).
- `maintenance start` counts for at most 20 s, so on a large cluster its figures are lower bounds.
