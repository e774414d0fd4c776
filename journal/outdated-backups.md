# When a backup counts as outdated

**Problem.** Two operation IDs wrote the marker that makes a restore refuse a backup. Independent tests lost its bytes in three other ways (OP1, DR6, J60), and each
restore exited with 0 and left files that gave `EIO`. A fourth test had an intact backup refused (OP8). The options below were compared by reasoning, not by measurement.

## Where the mark comes from

| Option | Result |
|---|---|
| Add the other operation IDs to the list | A replica that receives a checkpoint would still write nothing |
| Write the marker before every release | It would also refuse old copies of the archive, but costs two syncs for each shard and replica every 0.5 s, on the apply thread |
| Store the marks in `BackupState`, and write the files whenever that record changes | Chosen. It costs no sync in normal operation |

A file only ever takes a later mark, so a start on old metadata cannot erase one.

The first version ordered marks and restore points by generation and command index. That was wrong across histories, in both directions: a restore adds 2^40 to the index (NB9), and lowers
the generation (NB8). Clocks alone would be wrong within one history, whenever a leader's or the archiver's is. So indexes decide if the restore point is known to be of the mark's history, and clocks
only otherwise. A mark's time is never before the last acknowledged restore point's, whatever the leader's clock says. An operator's change of history takes longer than clocks usually differ.

## An accepted rollback

The shard cannot know where a stopped archiver's restore point is. Every rollback begins an epoch, so a restore point of the current epoch is safe. Of the earlier ones, only
the last acknowledged or restored one is known to be an ancestor, and the mark exempts it. That keeps a second restore from the same archive possible. The cost is one false refusal: the archiver stops, a
leader is elected, and then the rollback is accepted.

## Lost disks

| Option | Result |
|---|---|
| Rebuild held fragments | The archive names a depot and an allocation, and it only changes while the archiver runs. A restore could find a rebuilt fragment only if depots recorded what each one replaces, which is a second metadata store |
| Mark the backup at the first lost disk | One disk fails in most days at 600 depots, and every such backup is intact |
| Count lost depots against the smallest parity | A room's outage, or one policy with a single copy, would mark an intact backup |
| Count the lost fragments of each segment | Chosen. It needs the segment and its parity in the record of a held allocation |

The loss mark is separate from the release mark, because a lost depot may return. It errs toward `outdated` for a segment that was written after the restore point, for a
minority of depots that is only silent, and for fragments that were held before format version 5, which count as parts of every segment.

## Two leads that were tried on a cluster

| Lead | Result |
|---|---|
| Corrupt held fragments do not mark the backup | They do, once the scrub has read them. All three copies of a deleted file were corrupted, and the backup was `outdated` about a minute after the depots' start, when the scrub begins. By reading, a shard that is marked as rolled back ignores such a report, since it cannot tell a corrupt fragment from one that the lost changes have released, and the depot repeats it only after a restart. That was [NB12](bugs/NB12-corruption-during-rollback.md) |
| A node that was down accepts an outdated backup | It does: of three nodes, the one that had missed `archiver detach` restored, and the other two refused. A mark is committed by a majority, so a restore of any majority meets a refusal, unless those nodes have lost their `credentials_dir`. The restore now also [asks the depots](restore-check.md) |
