# R71: policy commands worked through a read-only mount

## Found by

An independent model-run test of commands, jobs and rules.

## How it showed

The policy attribute gave `EROFS`, but `policy set` and `migrate` succeeded.

## Cause

Commands reach the mount by an ioctl, to which the kernel applies no mount flag.

## Fix

The mount process refuses users' commands if it was started read-only, or if the caller's mount table has no
writable mount of it. The command also checks the mount of each path that it names. An administrator's
commands change settings, not files, and still work.

## Test

`tests/regressions/jobs/test_read_only_mount.py`.

## Cost

Each such command reads the caller's mount table. FUSE does not say which bind mount a request came through,
so a program that sends the ioctl itself passes if it also sees a writable mount of the file system, or is
outside the mount's PID namespace, unless the mount process is read-only.
