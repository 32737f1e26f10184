# What the fixes of format 4 cost on the write path

The write path has a new block checksum (L69), a wrapper that orders the writes of ended connections (L31, L32), a pool for long descriptor chains (S59),
a notification at the end of each write (S30), and two comparisons (K01, L45).

Commits 009fd02 and 7369a9b ran alternately, three times each, on an otherwise idle virtual machine with 32 cores of an AMD EPYC: `RUNS=1 ROWS='T1 T2' bench/compare.sh twindisk=bin`.
Latencies are of writes, in µs, in the order of the runs.

| | p50 | p99 | p99.9 | Cores of both nodes |
|---|---|---|---|---|
| T1, 009fd02 | 122, 101, 77 | 434, 301, 242 | 24,900, 441, 813 | 2.02, 2.00, 1.99 |
| T1, 7369a9b | 104, 85, 93 | 318, 273, 292 | 4,923, 648, 434 | 2.01, 2.00, 2.00 |
| T2, 009fd02 | 194, 132, 143 | 747, 433, 464 | 2,294, 627, 701 | 3.99, 3.88, 3.87 |
| T2, 7369a9b | 170, 152, 145 | 515, 484, 466 | 774, 672, 702 | 3.97, 3.89, 3.94 |

The medians of p99 are 0.97 (T1) and 1.04 (T2) times those of 009fd02, and lie within its range. So three runs show no cost. The host was busy during the first run of each.
