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

## Records before writes, and flushes that reach the image

Later fixes made each mirrored write wait for its durable record (L68), a flush commit its result to both log files (K05, L63), and a sole node's flush wait for the image (L54).
Commits 009fd02 and 1f68aa3 ran in the same way, with `ROWS='T1 T2 T3-private-4k T3-shared-4k T13-private-4k'`. Each figure is the median of three runs in µs, with the range of p99 in parentheses.

| Row | p50, before | after | p99, before | after | Write and flush, before | after |
|---|---|---|---|---|---|---|
| T1: 4 KiB on tmpfs | 76 | 95 | 235 (232 to 318) | 289 (289 to 526) | 452 | 536 |
| T2: mixed sizes on tmpfs | 136 | 164 | 440 (431 to 547) | 544 (502 to 551) | 681 | 868 |
| T3-private-4k: a loop device for each node | 233 | 324 | 1,032 (861 to 1,074) | 1,102 (898 to 1,281) | 1,726 | 1,762 |
| T3-shared-4k: both nodes on one disk | 266 | 1,142 | 798 (784 to 1,036) | 6,541 (4,461 to 7,705) | 1,958 | 14,500 |
| T13-private-4k: a sole node | 140 | 127 | 651 (568 to 841) | 559 (459 to 572) | 799 | 2,032 |

Every run kept its rate of 20,000 writes/s on tmpfs, or 10,000 on the others. **On the shared disk, p99 is eight times as long,** probably because each write now takes two operations of that disk on each node. A sole node's flush takes 2.5 times as long.

A new comparison with QEMU on dca9ce6 was discarded, because the host was busy: QEMU's own p99 in T1 ranged from 630 to 3,416 µs, and twindisk's from 462 to 1,320.

## Samples, counted errors and uninitialized ranges

Later fixes added samples of writes (L66, L194), a wait for repairs at a flush (L144), a wrapper around the log's writes (O100) and a test for grown ranges (L205). Commits 009fd02 and f7bfcc1 ran in the same way.

| Row | p50, before | after | p99, before | after | Write and flush, before | after |
|---|---|---|---|---|---|---|
| T1 | 77 | 117 | 234 (208 to 238) | 439 (350 to 492) | 420 | 799 |
| T2 | 163 | 200 | 544 (467 to 605) | 599 (593 to 795) | 857 | 949 |
| T3-private-4k | 217 | 355 | 758 (562 to 1,079) | 1,097 (1,026 to 1,245) | 1,278 | 1,716 |
| T3-shared-4k | 269 | 1,541 | 705 (675 to 718) | 4,596 (2,949 to 7,553) | 1,835 | 9,118 |
| T13-private-4k | 128 | 132 | 657 (592 to 1,008) | 647 (402 to 672) | 687 | 2,228 |

T1 is worse than in the table above. So 24c244c, which precedes all of these but L66's samples, ran against c2ea20a: p50 was 120 for both, and p99 436 (423 to 580) and 496 (455 to 645).
Those runs show no cost of the later fixes. Whether L66's samples or the host explain the rest was not measured.

## Undecided blocks and stopped devices

The last fixes on the write path added a test for undecided blocks (L217, L222) and a wait after a device stop (L51). Commits 009fd02 and fcb437c1 ran in the same way. The host was busy during the first run of 009fd02.

| Row | p50, before | after | p99, before | after | Write and flush, before | after |
|---|---|---|---|---|---|---|
| T1 | 84 | 117 | 283 (234 to 787) | 445 (351 to 572) | 493 | 860 |
| T2 | 156 | 185 | 487 (447 to 879) | 611 (554 to 689) | 740 | 985 |
| T3-private-4k | 193 | 343 | 532 (501 to 1,999) | 1,124 (1,057 to 1,559) | 897 | 1,828 |
| T3-shared-4k | 258 | 1,236 | 762 (758 to 1,027) | 5,448 (4,106 to 14,200) | 1,967 | 10,600 |
| T13-private-4k | 143 | 133 | 659 (647 to 1,080) | 597 (547 to 604) | 976 | 2,114 |

Each median p99 of fcb437c1 lies within the range of f7bfcc1, so these runs show no further cost.
