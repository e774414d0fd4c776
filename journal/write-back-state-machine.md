# Write-back as a state machine, and the policy epoch

## Problem

After `migrate` and then `policy set`, writes to an open file failed with EIO on a healthy cluster. A
job stored its stamp as the epoch, 2^31 + its ID, and the next change cleared that bit. The mount kept
the record with the highest (version, epoch), so it discarded the shard's answer, uploaded under the
job's policy 100 times, and dropped the batch. The tests' fake shard only ever incremented the epoch.

Reading the retry logic for other members of the kind found three more:

- A batch was dropped at its third failure if its policy's outage had used up the timeout, but the
  record was first read again before the fourth attempt. A file that had left the policy lost its write.
- A change of policy during a long last attempt did not restart the timeout.
- 100 refusals dropped a batch even if each was caused by a real change.

## Options

| Option | Outcome |
|---|---|
| Increase `version` with each change of policy | Rejected by reasoning: caches use the version, and a change of policy revokes no lease |
| A new monotonic field beside the old epoch | Rejected: mounts of the earlier release would keep the bug until they are upgraded |
| A monotonic epoch, and the stamp in a new optional field | Chosen. The field's presence tells the two formats apart, so no record is converted |
| Trust the epoch in the mount once it is monotonic | Rejected: a shard stays at version 1 during an upgrade. Every retry reads the record instead, at one more round trip, and the epoch only improves the first guess |

## Evidence

The state machine runs in the simulation's model mounts, with one seed in seven at format version 1.
Before the shard was fixed, the new check of the epoch failed 49 of seeds 0 to 90. With the old ordering
of records injected into the mounts, the simulation reports two refusals for one change of policy; that
seed passes with either half of the fix, and a test keeps all three results.

The first form of that check failed seed 1118 wrongly. The first guess, a batch lost between the two
refusals, was possible but not the cause. The check counted changes up to the refusal's reply, and so
included one that was committed but not yet acknowledged, which a read may still miss. It now compares
the counts at the two commits' log positions.

Random renames alone moved a file into a job's tree four times in 100 seeds, and `set_rules` was always
refused for lack of the administration right. Only the event counts showed either, so the test now
requires a change of policy by each route.
