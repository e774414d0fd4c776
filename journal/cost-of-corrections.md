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

## After the later corrections

The same method, at c80ee25. It adds the wait for all replicas after each change (K7) and the end of lock
delegations (K24); again the runs do not separate them. The SQLite rows are one connection's autocommit
statements on a small table, 2 s each.

| Row, a second | 17f7a9b | c80ee25 |
|---|--:|--:|
| append+fsync x1 | 936, 858, 917 | 649, 677, 586 |
| append+fsync x16 | 5,198, 4,875, 5,215 | 3,611, 3,788, 3,478 |
| create-write x1 | 547, 508, 564 | 398, 371, 351 |
| create-write x16 | 3,536, 3,389, 3,370 | 2,584, 2,457, 2,143 |
| cold open-read x16 | 12,617, 11,645, 11,737 | 12,425, 12,144, 11,413 |
| create x16 | 10,757, 10,679, 10,394 | 7,245, 7,166, 6,682 |
| shared create x16 | 1,477, 1,589, 1,444 | 1,205, 1,215, 1,033 |
| stat x16 | 41,872, 46,162, 46,342 | 41,099, 42,912, 40,857 |
| chmod x16 | 11,976, 13,332, 12,649 | 8,223, 8,365, 7,519 |
| rename x16 | 9,221, 9,479, 8,913 | 6,745, 6,712, 6,111 |
| unlink x16 | 11,314, 11,691, 10,745 | 7,202, 6,838, 6,295 |
| SQLite insert, rollback journal | 152, 161, 134 | 74, 76, 66 |
| SQLite select, rollback journal | 3,588, 3,366, 3,003 | 478, 459, 382 |
| SQLite insert, WAL | 216, 202, 171 | 101, 101, 95 |
| SQLite select, WAL | 5,254, 4,858, 4,486 | 612, 772, 675 |

Streams, mappings and migration rates were not compared.

## With intents

The same method, at 7769890. It adds the intent before each change of a name or attribute (RM2), and the bitmap of inode numbers (R54).

| Row, a second | 17f7a9b | 7769890 |
|---|--:|--:|
| append+fsync x1 | 869, 865, 947 | 631, 614, 608 |
| append+fsync x16 | 4,805, 4,826, 4,406 | 3,814, 3,674, 3,771 |
| create-write x1 | 527, 506, 456 | 381, 381, 389 |
| create-write x16 | 3,299, 3,386, 3,338 | 2,228, 2,321, 2,358 |
| cold open-read x16 | 12,036, 11,467, 11,670 | 11,245, 10,980, 11,277 |
| create x16 | 10,178, 10,569, 10,557 | 6,044, 6,172, 6,179 |
| shared create x16 | 1,452, 1,374, 1,409 | 1,065, 1,033, 1,094 |
| stat x16 | 43,093, 43,054, 43,909 | 41,559, 40,538, 40,773 |
| chmod x16 | 12,453, 12,030, 12,597 | 6,761, 6,846, 6,739 |
| rename x16 | 9,254, 9,233, 9,329 | 5,577, 5,694, 5,498 |
| unlink x16 | 11,446, 11,162, 10,821 | 5,930, 6,051, 5,937 |

## At the end

The same method, at d873cb7; the costs are those of 7769890 within the spread. A comparison at c3c4b59 was discarded, as a busy
host made one commit's runs differ up to threefold.

| Row, a second | 17f7a9b | d873cb7 |
|---|--:|--:|
| append+fsync x1 | 916, 837, 942 | 628, 622, 678 |
| append+fsync x16 | 5,063, 4,822, 4,944 | 3,852, 3,954, 3,716 |
| create-write x1 | 512, 506, 513 | 377, 409, 371 |
| create-write x16 | 3,401, 3,199, 3,255 | 2,298, 2,402, 2,166 |
| cold open-read x16 | 11,845, 12,020, 11,642 | 12,663, 12,794, 12,238 |
| create x16 | 10,581, 10,321, 9,986 | 6,173, 6,258, 6,335 |
| shared create x16 | 1,487, 1,516, 1,331 | 1,088, 1,099, 1,043 |
| stat x16 | 43,766, 44,238, 44,451 | 42,607, 42,658, 41,693 |
| chmod x16 | 11,907, 13,099, 12,359 | 6,972, 7,073, 6,864 |
| rename x16 | 8,951, 9,390, 9,294 | 5,720, 5,739, 5,790 |
| unlink x16 | 11,258, 11,641, 11,272 | 6,486, 6,083, 6,461 |
