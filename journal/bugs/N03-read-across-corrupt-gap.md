# N3: a read failed on a block that was no longer part of the file

## Found by

An independent model-run test of the core.

## How it showed

A file whose only corrupt block had been overwritten gave `EIO` after 40 s.

## Cause

Reads merge extents across gaps of up to 16 KiB, and the gap was unreadable.

## Fix

If a transfer with gaps fails, each extent is read alone. A range with a corrupt block is halved at once,
without a timeout at each level.

## Test

`tests/regressions/core/test_unreadable_dead_block.py`.

## Cost

In a real outage, each attempt of such a read can take twice as long.
