# R67: `--survive-room-loss` was not stored

## Found by

An independent model-run test of commands, jobs and rules, and one of the data path.

## How it showed

A mirror that was accepted on small rooms put all copies in one room after a depot was added. Without that
room, 10 of 30 files were unreadable.

## Cause

The command checked the flag once, against the number of hosts that each room had then. The stored policy had
no room rule.

## Fix

Room tolerance now comes from the room rule alone. Without `--rooms`, the flag implies the fewest rooms that
suffice. The policy stores the flag, so `status` warns if the metadata ceases to survive a room. `policy
explain` reports a tolerance that rests on small rooms separately. Policies are immutable, so one that was
created earlier without `--rooms` must be replaced.

## Test

`tests/regressions/jobs/test_room_policies.py`, `test_room_survival.py`;
`PlacementTest.RoomToleranceDoesNotRestOnSmallRooms`.

## Cost

Such a policy refuses writes while too few of its rooms are up. `survives_rooms` is lower for policies whose
tolerance was accidental.
