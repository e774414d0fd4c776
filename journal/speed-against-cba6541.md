# Speed against release cba6541

**Result.** On hard disks, the rate did not rise. On scarce cores, it probably did. Capped links are no better, and may be worse. Small files were 1.9 times as fast at 6fedf96f, and most of that
was gone in one run of f040483e, which starts the migrators' rate at 20 MB/s instead of 80.

## Method

Two virtual machines with 32 AMD EPYC cores ran nothing else. The first ran hard disks and small files, with 6fedf96f. The second ran cores and links, with f040483e, and that commit's one run of small files.
The versions alternated, the release first, under the newer version's benchmark, with default settings. Every run verified every byte.

```sh
python3 -m bench.site --profile seeks --exnode EXNODE --steps windows uninterrupted --samples 2400 \
  --window-seconds 3.5 --warm-up-seconds 3 --mebibytes 15000 --calls-output CALLS    # also with --profile cores
python3 -m bench.site --profile links --quick --exnode EXNODE --calls-output CALLS
python3 -m bench.site.pool CALLS
python3 -m bench.small_files --program EXNODE --files 64000 --layout interleaved --directory /var/tmp \
  --case trees --cycles 4 --window-seconds 2 --warmup-seconds 4 --mix wide
```

**Steal** is the time that the machine's cores waited for the host's, summed over a round: disks and small files, or cores and links. It is not known which part of a round it hit.

## Large files

A control above 1.1 makes a run void. So does a deletion of over 5% in the pauses, which occurred in f040483e's second run on cores and the release's second on links.

| Profile | Version, run | Steal, s | Windows: committed MB/s | Ratio [90%], class | Control | Longest call; paused, ms | CPU s/GB | Uninterrupted: MB/s | Seconds | Unpaired ratio | Longest call; idle, ms |
|---|---|--:|--:|---|--:|---|--:|--:|--:|--:|---|
| Disks | cba6541, 1 | 5 | 224 | 1.36 [1.32-1.42], read | 1.11 | 56; 31 | 15.5 | 505 | 22 | 1.15 | 62; 52 |
| | cba6541, 2 | 5 | 340 | 1.43 [1.30-1.62], append | 1.08 | 40; 45 | 11.7 | 516 | 31 | 1.32 | 59; 32 |
| | cba6541, 3 | 3 | 294 | 1.30 [1.22-1.46], read | 2.25 | 46; 33 | 11.6 | 586 | 26 | 1.42 | 60; 34 |
| | 6fedf96f, 1 | 11 | 400 | 1.30 [1.20-1.58], rewrite | 1.77 | 44; 43 | 10.7 | 570 | 28 | 1.40 | 56; 36 |
| | 6fedf96f, 2 | 10 | 294 | 1.25 [1.21-1.41], `stat` | 1.43 | 67; 35 | 10.8 | 476 | 31 | 1.37 | 71; 37 |
| | 6fedf96f, 3 | 1,171 | 493 | 1.12 [1.11-1.42], read | 1.93 | 46; 46 | 9.5 | 490 | 32 | 5.62 | 177; 45 |
| Cores | cba6541, 1 | 2 | 482 | 1.33 [1.21-1.55], rewrite | 1.47 | 23; 11 | 10.7 | 740 | 21 | 1.69 | 33; 9 |
| | cba6541, 2 | 84 | 284 | 1.24 [1.08-1.46], create | 1.21 | 21; 13 | 11.1 | 494 | 23 | 2.82 | 58; 11 |
| | cba6541, 3 | 392 | 204 | 1.94 [1.37-3.05], create | 1.06 | 52; 16 | 12.7 | 564 | 14 | 2.80 | 39; 13 |
| | f040483e, 1 | 5 | 406 | 1.15 [1.13-1.30], rewrite | 1.35 | 35; 9 | 9.2 | 1,005 | 16 | 1.29 | 15; 9 |
| | f040483e, 2 | 169 | 183 | 1.62 [1.21-2.15], rewrite | 1.71 | 27; 18 | 13.8 | 472 | 15 | 1.19 | 21; 8 |
| | f040483e, 3 | 15 | 404 | 1.01 [0.96-1.33], read | 1.88 | 30; 17 | 10.6 | 862 | 17 | 1.48 | 18; 10 |
| Links | cba6541, 1 | 2 | 101 | 2.97 [1.46-3.47], read | 1.32 | 26; 14 | 30.1 | | | | |
| | cba6541, 2 | 84 | 87 | 2.48 [1.58-3.32], read | 1.36 | 30; 18 | 35.1 | | | | |
| | cba6541, 3 | 392 | 74 | 2.08 [1.72-2.66], append | 1.51 | 41; 19 | 36.8 | | | | |
| | f040483e, 1 | 5 | 74 | 6.34 [1.53-9.77], read | 1.21 | 43; 21 | 27.6 | | | | |
| | f040483e, 2 | 169 | 87 | 1.81 [1.26-2.57], read | 1.38 | 72; 35 | 34.3 | | | | |
| | f040483e, 3 | 15 | 111 | 2.96 [1.70-4.36], rewrite | 1.11 | 34; 16 | 30.5 | | | | |

The next table pools each version's three runs, with 7,000 to 8,500 samples for each class. A cell has the paused and the running p99 in ms, their ratio, and the control in parentheses.

| Profile | Version | Read | Append | Rewrite | Create | `stat` |
|---|---|---|---|---|---|---|
| Disks | cba6541 | 20.92 → 27.71: 1.32 (1.08) | 4.07 → 5.27: 1.29 (1.17) | 4.06 → 4.85: 1.19 (1.04) | 6.96 → 8.17: 1.17 (1.07) | 1.21 → 1.17: 0.97 (1.22) |
| | 6fedf96f | 24.40 → 28.31: 1.16 (1.06) | 3.92 → 4.30: 1.10 (1.04) | 3.97 → 4.44: 1.12 (1.07) | 6.49 → 7.37: 1.14 (1.16) | 0.98 → 0.99: 1.02 (1.70) |
| Cores | cba6541 | 2.26 → 2.59: 1.14 (1.01) | 4.81 → 6.56: 1.36 (1.01) | 4.75 → 6.82: 1.44 (1.04) | 7.88 → 12.15: 1.54 (1.02) | 1.23 → 1.64: 1.33 (1.02) |
| | f040483e | 1.73 → 2.35: 1.36 (1.37) | 5.03 → 7.01: 1.39 (1.13) | 5.18 → 7.13: 1.38 (1.16) | 8.71 → 12.23: 1.40 (1.15) | 1.19 → 1.36: 1.15 (1.24) |
| Links | cba6541 | 2.28 → 5.11: 2.24 (1.06) | 6.44 → 12.95: 2.01 (1.25) | 6.53 → 12.71: 1.95 (1.26) | 12.23 → 20.00: 1.63 (1.15) | 1.15 → 1.97: 1.72 (1.18) |
| | f040483e | 3.33 → 7.96: 2.39 (1.25) | 9.94 → 19.54: 1.97 (1.23) | 10.78 → 21.13: 1.96 (1.22) | 18.76 → 27.79: 1.48 (1.23) | 1.78 → 2.54: 1.42 (1.04) |
| Links, run 1 alone | cba6541 | 1.65 → 4.92: 2.97 (1.03) | 4.65 → 10.30: 2.22 (1.07) | 4.36 → 10.40: 2.38 (1.17) | 9.04 → 13.38: 1.48 (1.04) | 0.76 → 0.73: 0.96 (1.32) |
| | f040483e | 1.51 → 9.57: 6.34 (1.21) | 4.62 → 24.72: 5.35 (1.11) | 4.37 → 25.14: 5.75 (1.09) | 9.20 → 24.88: 2.70 (1.11) | 0.72 → 0.76: 1.06 (1.04) |

- **Wrong guess.** [Earlier runs](paired-pace-windows.md) set 581 MB/s on disks against the old controller's 337 to 380, from other commands. Under one command, the release reaches 505 to 586.
- **Cores.** Steal hit two of the release's runs and one of the new version's, so the medians of 564 and 862 MB/s overstate the gain. The undisturbed first pair has 740 and 1,005.
- **The uninterrupted job inherits the limit** that the windows left, and its size follows their rate. It is not a cluster's first job.
- **Links.** The cause of 6.34x was not investigated. Its interval reaches down to 1.53, so few of the four windows hold the slow calls.

## Small files

A cell of a class has its p99 ratio, and its control in parentheses. Every run is void. In 6fedf96f's third run, the idle p99 of `stat` was 21 ms instead of 3.

| Version, run | Files/s | Windows | CPU µs a file | Read | Append | Rewrite | Create | `stat` | `chmod` | `rename` | `ls -l` |
|---|--:|---|--:|---|---|---|---|---|---|---|---|
| cba6541, 1 | 3,312 | 2,814; 3,088; 3,973; 3,612 | 5,338 | 1.12 (1.03) | 1.30 (1.10) | 1.02 (1.08) | 1.03 (1.07) | 1.26 (1.05) | 1.15 (1.16) | 1.03 (1.02) | 0.87 (2.21) |
| cba6541, 2 | 4,848 | 4,126; 4,413; 4,538; 7,366 | 3,647 | 1.08 (1.18) | 1.44 (1.03) | 1.23 (1.15) | 1.10 (1.04) | 1.01 (1.00) | 1.08 (1.06) | 1.06 (1.05) | 1.12 (2.00) |
| cba6541, 3 | 4,903 | 4,604; 5,659; 5,569; 4,128 | 3,461 | 1.19 (1.21) | 1.23 (1.08) | 0.88 (1.05) | 1.18 (1.15) | 1.12 (1.16) | 1.06 (1.04) | 1.03 (1.02) | 1.26 (1.36) |
| 6fedf96f, 1 | 10,435 | 7,041; 8,549; 14,966; 17,390 | 1,678 | 1.38 (1.16) | 1.18 (1.20) | 1.42 (1.20) | 1.17 (1.16) | 1.15 (1.09) | 1.14 (1.08) | 1.12 (1.03) | 0.99 (1.08) |
| 6fedf96f, 2 | 9,295 | 6,745; 9,036; 8,327; 19,485 | 1,902 | 1.59 (1.09) | 1.31 (1.38) | 1.45 (1.12) | 1.18 (1.02) | 1.05 (1.05) | 1.16 (1.11) | 1.16 (1.06) | 1.24 (1.86) |
| 6fedf96f, 3 | 9,173 | 5,408; 8,074; 17,420; 14,307 | 1,501 | 1.25 (1.00) | 1.01 (1.16) | 1.25 (1.15) | 1.57 (1.92) | 1.27 (1.00) | 1.20 (1.17) | 1.31 (1.07) | 1.53 (1.05) |
| f040483e | 5,376 | 3,783; 4,534; 7,718; 7,721 | 3,270 | 1.16 (1.22) | 1.25 (1.00) | 1.03 (1.41) | 1.11 (1.30) | 1.25 (1.04) | 1.19 (1.13) | 1.11 (1.02) | 1.45 (1.15) |

The CPU time includes the users' calls. The lower start of the migrators' rate is the likely cause of f040483e's result, but the copies' waits were not recorded.

## Not measured

- Hard disks at f040483e.
- The [baseline](baseline.md), 2a12591. It builds, but under `bench.site --profile cores`, the start of the first storage host failed after 3 s. The daemon's log was not kept, so the cause is unknown.
