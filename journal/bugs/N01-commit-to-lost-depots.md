# N1: a late commit or swap was accepted onto lost depots

## Found by

An independent model-run test of the core.

## How it showed

A writer was cut off between its upload and its commit while those disks were replaced one by one. `close`
then succeeded with no copy, and a migration destroyed an intact file.

## Cause

No command looked at the depots' states, and repair ignores a segment without live bytes.

## Fix

The leader closes open segments when one of their depots leaves service. It also checks each commit, swap and
fragment replacement against its map before it proposes them, since a delayed command can reach a new leader
before that closing.

## Other options and wrong guesses

The first design refused a commit with `kReservationClosed`. A repetition of an applied append would then have
been uploaded and appended again, so commits get `kBusy` until the segment is closed, and the replicated
handler decides.

An independent model-run test of the first fix restored the depots from a backup. Such a restart is too short
to leave service, so the commit was still accepted. From format version 3 a reservation stores the sum of its
depots' instance IDs, and any restart closes it.

## Test

`tests/regressions/core/test_commit_to_lost_depots.py`.

## Cost

Reasoned: one more parse and segment lookup for each such command. An upload is repeated if a depot was
briefly down before its commit. A shard whose map is outdated cannot know of the loss.
