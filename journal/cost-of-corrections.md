# What the corrections for format version 3 cost

`bench.posix` on mirror, 2 s a row, on an idle 32-core machine: three alternating runs each of 17f7a9b and
3b1e3d7. The runs do not separate the fixes; the depot sync after each commit (K4) is presumably the largest part.

| Row | 17f7a9b | 3b1e3d7 |
|---|--:|--:|
| write+fsync x1 MB/s | 999, 937, 841 | 964, 784, 823 |
| cold read x1 MB/s | 1,239, 1,319, 1,325 | 1,255, 1,262, 1,500 |
| append+fsync x1 /s | 765, 752, 830 | 573, 621, 642 |
| append+fsync x16 /s | 4,158, 3,615, 3,587 | 3,437, 3,746, 1,976 |
| append+fsync x16 p99 ms | 8.7, 20, 20 | 10, 8.3, 155 |
| create-write x1 /s | 472, 436, 423 | 390, 391, 381 |
| create-write x16 /s | 2,871, 2,488, 2,956 | 2,426, 2,649, 2,467 |
| shared create x16 /s | 1,321, 1,257, 1,487 | 1,196, 1,180, 1,346 |
| chmod x16 /s | 11,787, 11,808, 12,959 | 9,919, 10,756, 11,805 |
| rename x16 /s | 8,692, 8,227, 9,528 | 7,963, 8,244, 8,581 |

The third run's slow concurrent appends were not examined. Unsynced small writes, mappings and migration rates
were not compared.
