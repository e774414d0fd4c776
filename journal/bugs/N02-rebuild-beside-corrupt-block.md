# N2: one corrupt block stopped the rebuild of a whole segment

## Found by

An independent model-run test of the core.

## How it showed

With two copies lost and one corrupt block of a deleted file in the third, none of 19 intact files was
rebuilt.

## Cause

A lost depot's error counted as transient, so the repair ended with `kUnavailable`, which starts no rewrite of
the live bytes.

## Fix

Beside a corrupt block, background reads do not wait for depots that the map lists as lost or replaced, and
fail with `kCorrupt`. A repair that finds allocations missing in a damaged segment also starts a rewrite.

## Test

`tests/regressions/core/test_unreadable_dead_block.py`.

## Cost

None known. The intact bytes of the corrupt block's own piece, up to 4 MiB of one file, are still not
rewritten.
