# The exnode's records

## Problem

86% of the files are at most 1 MiB, and some have a million extents. The target is 100,000
small-file swaps a second, and RocksDB does about 150,000 random puts a second on one thread. So a
swap can afford about one write, and no command may cost time in proportion to a file's size.

## Options

Only the chosen design was built. The others were rejected by counting operations.

| Option | Writes for each small-file swap | Objection |
|---|---|---|
| Extents inside the inode | 1 | Rewrites the inode, against I5; unbounded |
| One record for each extent | 1 | Every read and write needs an iterator to find overlaps |
| Fragments stored in each exnode | 1 | Repairing a pack rewrites thousands of files |
| Pages, with an exact (segment, inode) index | 3 | The index triples the writes |
| **Pages, with a superset of inodes in each segment** | **1.04 measured** | Compaction must check each listed inode |

Pages are keyed by their end offsets. Keys by start offset would need a backward seek for each
access. With end offsets, the last page has a constant key, and each page's start is its
predecessor's key. Small files, appends and truncations then use only gets.

A segment record holds up to 32 recent inodes and spills them to list records. One growing list
would make each small commit rewrite kilobytes.

## Measurements

`layout_costs`: 200,000 files of 16 KiB, 1,000 to a segment, on a store in memory. One run on a
shared machine, so the time is approximate and the counts are exact.

- A swap costs 2.03 gets, 1.04 writes, no scan, 44 log bytes and 2.3 µs.
- A file takes 30 bytes of layout records and 56 bytes of inode, before compression and without its
  directory entry. The benchmark's inodes have short IDs and no access time, so real ones are larger.

## Limits that were accepted

An overwrite must be atomic, so it cannot be split into steps as a truncation is. The shard refuses
one that replaces over 262,144 extents, and the writer has to split it. A 64 MiB commit meets that
limit only where extents average under 256 bytes.

A swap is conditional on the mapping and the policy ID, not on the policy epoch or the data version.
By I1 an equal mapping means equal bytes, and a version check would fail on every hot file (F1).
