# The figures of 0.6

**Two required figures are missed: the main job's p99.9, and "no worse" for `peak-4k` on tmpfs. Both are worse than in 0.5.0.** The cause of the second was not investigated. [The main job on disks](main-job-on-disks.md#what-stands-in-the-way) discusses the first.

## Method

`bench/compare.sh` alternated three runs of each system, with default settings. Each of three series had its own otherwise idle 32-vCPU AMD EPYC VM. No run or series was dropped. 0.5.0 is a9d18a25, and 0.4.0 is e2607a65.

| Rows | Commit of 0.6 | Seconds |
|---|---|---|
| `main-job` | 1fb803c4 | 20 |
| `T2`, `T1`, `T3-private-4k` | 9e22779b | 20 |
| `T13-private-peak`, `T17-peak`, `T16-4k` | 9e22779b | 8, for lack of time |
| `sparse-uniform` | 90ef8f57 | 20 |

## Targets

Figures are medians in µs, and write p99s unless named.

| Figure | 0.6 | Required | Result | Goal | Result |
|---|---|---|---|---|---|
| The main job | 908 | 0.8x QEMU | Met: 0.63 | 0.5x QEMU, and twice the limit | Missed: also 2.6x `raw` |
| Its p99.9 | 4,301 | 1x QEMU | **Missed: 1.96,** and 1.21x 0.5.0 | 0.5x | Missed |
| Its write plus flush | 1,469 | 1x QEMU | Met: 0.74 | 0.5x | Missed |
| `T2` | 443 | 0.65x QEMU | Met: 0.59 | 0.5x | Missed |
| `T1` | 337 | 1x 0.5.0 | **Missed: 1.33** | 0.4x QEMU | Missed: 0.70 |
| `T3-private-4k` | 482 | 1x 0.5.0 | Met: 0.67 | 0.5x QEMU | Missed: 0.65 |
| `sparse-uniform` | 2,628 | 1x 0.4.0 | Met: 0.58 | 0.5x QEMU | Met narrowly: 0.495 |
| `T13-private-peak` | 1,217 | 1x 0.5.0 | Unchanged: 1.01, within the range | 1x 0.4.0 | Not run. An earlier 772 suggests a miss |
| `T17-peak` | 778 | 1x 0.5.0 | Met: 0.81 | 1.5x a local write | Met narrowly: 1.49 |
| `T16-4k` | 1,151 | 1x 0.5.0 | Unchanged: 0.99, within the range | 1,000, on 4 cores a node | Missed, on 3.25 cores |

The ranges of `T1`'s p99 overlap, but 0.6 was slower in each of the three pairs, and the ranges of the p50 are disjoint. `raw` itself missed QEMU's p99.9, with 3,308 against 2,200.
`T16-4k`'s write plus flush rose from 1,453 to 2,101, with overlapping ranges. `T17-peak` runs at 10,000 writes/s, and says nothing about 20,000.

## Every run

| Row | System | p50 | p99 | p99.9 | Write plus flush | Cores of the nodes | With the kernel's threads | Steal, cores |
|---|---|---|---|---|---|---|---|---|
| `main-job` | QEMU | 494; 532; 471 | 1,632; 1,450; 1,255 | 4,329; 2,200; 2,144 | 2,298; 1,991; 1,730 | 5.33; 5.13; 4.97 | 6.71; 6.45; 6.26 | 0.11; 0.01; 0.01 |
| `main-job` | raw | 97; 81; 84 | 404; 256; 355 | 3,344; 2,048; 3,308 | 474; 298; 393 |  |  | 0.00; 0.00; 0.00 |
| `main-job` | 7bceab7 | 2,060; 2,214; 1,692 | 17,842; 32,588; 14,590 | 28,230; 56,787; 29,262 | 34,865; 69,730; 28,393 | 4.25; 4.35; 3.99 | 5.16; 5.29; 4.86 | 0.00; 0.01; 0.00 |
| `main-job` | 0.5.0 | 376; 342; 363 | 1,416; 1,221; 1,306 | 3,695; 3,557; 3,178 | 2,456; 2,111; 2,187 | 4.32; 4.18; 4.35 | 5.36; 5.26; 5.45 | 0.00; 0.00; 0.00 |
| `main-job` | 0.6 | 316; 301; 360 | 875; 908; 1,067 | 3,973; 4,301; 4,903 | 1,455; 1,469; 1,754 | 5.84; 5.58; 6.28 | 7.00; 6.68; 7.40 | 0.00; 0.00; 0.01 |
| `T2` | QEMU | 230; 249; 246 | 653; 844; 756 | 1,019; 1,886; 1,220 | 1,133; 1,450; 1,287 | 3.70; 3.94; 3.81 | 3.70; 3.94; 3.81 | 0.00; 0.00; 0.00 |
| `T2` | 0.5.0 | 146; 207; 143 | 517; 727; 481 | 1,377; 1,095; 763 | 805; 1,183; 736 | 3.95; 4.22; 3.95 | 3.95; 4.22; 3.95 | 0.00; 0.00; 0.00 |
| `T2` | 0.6 | 134; 133; 136 | 443; 451; 439 | 725; 752; 679 | 692; 717; 678 | 4.46; 4.46; 4.47 | 4.46; 4.46; 4.47 | 0.00; 0.00; 0.00 |
| `T1` | QEMU | 216; 214; 212 | 482; 481; 468 | 687; 741; 705 | 933; 922; 908 | 2.96; 2.86; 2.87 | 2.96; 2.86; 2.87 | 0.00; 0.00; 0.00 |
| `T1` | 0.5.0 | 80; 76; 73 | 322; 245; 254 | 477; 386; 522 | 409; 314; 333 | 2.05; 2.01; 2.02 | 2.05; 2.01; 2.02 | 0.00; 0.00; 0.00 |
| `T1` | 0.6 | 91; 93; 119 | 337; 293; 391 | 532; 503; 659 | 451; 377; 492 | 1.99; 2.01; 2.25 | 1.99; 2.01; 2.26 | 0.00; 0.00; 0.00 |
| `T3-private-4k` | QEMU | 356; 397; 360 | 713; 806; 737 | 1,196; 1,663; 1,868 | 1,171; 1,319; 1,212 | 2.20; 2.35; 2.17 | 2.73; 2.91; 2.68 | 0.00; 0.01; 0.00 |
| `T3-private-4k` | 0.5.0 | 176; 198; 181 | 636; 737; 716 | 2,877; 3,080; 3,586 | 608; 838; 807 | 2.00; 2.01; 2.00 | 2.53; 2.55; 2.50 | 0.00; 0.00; 0.00 |
| `T3-private-4k` | 0.6 | 181; 217; 187 | 463; 589; 482 | 2,908; 1,610; 2,028 | 570; 744; 608 | 2.01; 2.06; 2.01 | 2.59; 2.68; 2.53 | 0.00; 0.00; 0.00 |
| `sparse-uniform` | QEMU | 1,195; 1,178; 1,169 | 5,304; 5,149; 5,566 | 8,200; 8,077; 9,200 | 10,977; 10,576; 10,887 | 5.07; 5.06; 5.02 | 6.11; 6.15; 6.12 | 0.04; 0.02; 0.04 |
| `sparse-uniform` | 0.4.0 | 1,381; 1,284; 1,322 | 6,939; 4,477; 4,522 | 16,024; 7,225; 7,598 | 13,500; 8,372; 8,552 | 7.25; 6.95; 6.95 | 8.52; 8.18; 8.20 | 0.11; 0.01; 0.02 |
| `sparse-uniform` | 0.5.0 | 86,114; 1,823,474; 7,803 | 667,943; 3,072,328; 130,679 | 757,072; 3,246,391; 175,112 | 1,306,526; 5,846,860; 254,411 | 13.62; 14.88; 11.63 | 15.49; 16.55; 13.59 | 1.02; 2.29; 0.44 |
| `sparse-uniform` | 0.6 | 885; 931; 881 | 2,517; 2,628; 3,465 | 9,011; 6,410; 9,937 | 3,224; 3,246; 4,440 | 5.16; 5.21; 5.02 | 6.46; 6.53; 6.30 | 0.01; 0.03; 0.01 |
| `T13-private-peak` | 0.5.0 | 317; 334; 330 | 1,207; 1,189; 1,508 | 6,369; 2,578; 11,715 | 3,578; 3,430; 4,051 | 1.65; 1.72; 1.76 | 2.27; 2.35; 2.37 | 0.00; 0.00; 0.00 |
| `T13-private-peak` | 0.6 | 309; 339; 328 | 1,145; 1,217; 1,225 | 8,528; 5,399; 6,267 | 2,937; 3,111; 3,512 | 1.57; 1.67; 1.63 | 2.18; 2.30; 2.25 | 0.00; 0.00; 0.00 |
| `T17-peak` | 0.5.0 | 250; 285; 264 | 913; 1,024; 963 |  |  |  |  |  |
| `T17-peak` | 0.6 | 159; 232; 212 | 676; 799; 778 |  |  |  |  |  |
| `T16-4k` | 0.5.0 | 194; 189; 329 | 544; 1,159; 1,210 | 1,574; 19,431; 3,201 | 668; 1,453; 1,550 | 7.12; 6.88; 8.80 | 7.12; 6.88; 8.80 | 0.00; 0.00; 0.00 |
| `T16-4k` | 0.6 | 215; 176; 390 | 1,151; 530; 1,262 | 8,258; 3,729; 3,164 | 2,101; 954; 2,634 | 6.19; 6.23; 6.11 | 6.19; 6.24; 6.12 | 0.00; 0.00; 0.00 |

**The first two runs of 0.5.0 in `sparse-uniform` were overloaded,** and the second reached only 8,747 writes/s, so their latencies do not count. Every other run held its rate, except that `T17-peak` reports neither its rate nor steal time.
Its ratios to a local write's p99 were 2.08, 1.84 and 1.85 with 0.5.0, and 1.49, 1.58 and 1.48 with 0.6. In `T16-4k`, the larger node took 4.28, 3.76 and 5.74 cores with 0.5.0, and 3.25, 3.13 and 3.38 with 0.6.

## A second look at T1

On a noisier Zen 5 VM, four alternated runs of 6 s did not repeat T1's loss. The p99s were 330, 538, 383 and 638 µs on 90ef8f57, against 617, 560, 367 and 849 with 0.5.0, and 486, 721, 469 and 983 on bbcee094. The quiet series stands, and its cause is unknown.
