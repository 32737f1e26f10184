# Bursts, hostile guests and overload

All runs used 19e5f6b or a slightly later commit, on AMD EPYC VMs from which the hypervisor often withheld 0.1 to 4 cores. None had a quiet machine. Latencies are p99s in µs.

## Bursts

T9 is missed. In one noisy run of 6 s on tmpfs, quiet guests had 2.1 times their p99 alone in `burst`, and 2.3 times in `neighbor`. A bursting guest's write plus flush took 3.0 times as long as QEMU's, and 2.1 times over NBD.

A commit waits twice for the volume's window of 32 or more requests: once with its write, and once with its flush. A smaller window was tried: 8 requests after a flush, and one more for each 64 without one.
For slow disks it rose to 32, by one request for each 32 µs of the fastest of the latest 256 writes. Each cell lists three alternated runs of 4 s on 8 vCPUs, in ascending order.

| Load | Window | Quiet guests | Write plus flush | All writes, ms |
|---|---|---|---|---|
| `burst --rate 10000`, tmpfs | 32 | 864; 1,262; 3,121 | 2,288; 2,904; 5,906 | 33; 34; 57 |
| | 8 | 454; 563; 1,822 | 1,365; 1,552; 2,986 | 57; 62; 76 |
| | 8, heavy | 814; 2,679; 2,750 | 2,185; 4,469; 7,320 | 83; 88; 103 |
| `burst --rate 5000`, private disks | 32 | 1,119; 1,196; 1,333 | 3,969; 4,325; 4,628 | 57; 69; 70 |
| | 8, heavy | 787; 2,079; 3,518 | 2,298; 3,781; 6,930 | 103; 147; 210 |
| | 6, heavy | 568; 861; 908 | 1,663; 2,697; 3,185 | 90; 130; 158 |
| `peak-4k` on one volume | 32 | | 603; 1,681; 6,746 | 0.4; 1.2; 3.8 |
| | 8, heavy | | 50,397; 79,888; 468,713 | 27; 43; 419 |

*Heavy* means that each refused admission announced 128 KiB of work, so that the volume got a worker of its own. Neither that nor lower thresholds for heavy loops showed a gain above the noise.

**The smaller window is not in the product.** It about halves both tails in the quieter runs, but a burst lasts twice as long, and one busy volume that flushes often seems to fall behind.
Those last runs also lost more CPU time than their references. Next to try: shrink the window only while another queue of the same volume is active.

## Hostile guests

`bench/hostile.sh`, one run each on 8 vCPUs. **None of the 18 cases caused an exclusion or a failover.** Cells are the quiet guests' p99 alone, and beside the hostile guest.

| Hostile guest | tmpfs, 20,000 writes/s | Private disks, 10,000 writes/s | 200 IOPS, 20 writes/s |
|---|---|---|---|
| Large writes | 3,359; 2,818 | 4,358; 9,503 | 24,117; 333,447 |
| Flushes | 860; 1,057 | 20,185; 22,675 | 2,933; 155,189 |
| Trims | 4,227; 3,408 | 467; 389 | 4,456; 65,274 |
| Zeroings | 2,032; 2,916 | 1,368; 30,671 | 7,274; 90,702 |
| 10,000 outstanding | 1,376; 3,113 | 5,636; 12,059 | 339,739; 587,203 |
| Unread replies | 1,081; 3,817 | 1,671; 13,959 | 62,652; 24,773 |

Six of the twelve cases on fast disks exceed 1.5 times. The references vary up to fortyfold, so neither the misses nor the passes are established. The last two guests missed on both kinds of storage.

## Other rows

`bench/compare.sh`, medians of three alternated runs of 6 s on 8 vCPUs.

| Row | QEMU | 2fc8806 | twindisk |
|---|---|---|---|
| T8: writes/s | 31,000 | 20,000 | 17,800, in 119 MiB, and every guest progresses |
| T11, `saturate`: writes/s with and without verify | 171,000; 162,000, both without | 312,000; 278,000 | 229,000; 253,000: a loss of 10%, against a target of 3% |
| T11, `peak`: p99 with and without verify | 2,253; 3,314, both without | 1,653; 2,234 | 1,850; 3,240: below the noise |
| `overload-fixed`: p99 in ms | 10 (9 to 35) | 1,344 (285 to 1,851) | 8 (4 to 69) |
| `overload-default`: p99 in ms | 13 (6 to 122) | 386 (16 to 2,865) | 6 (5 to 67) |

QEMU and twindisk both held the offered 26,000 writes/s, so the overload rows did not exceed this machine's device. T10 has no result, because its images did not fit in the machine's tmpfs.

## With the congestion window

These runs used 8-vCPU VMs with idle polling (`haltpoll`), unless a column says otherwise. The p99 of one configuration still varied up to tenfold. [congestion.md](congestion.md) describes the window.

### T9

Medians of alternated runs of 6 s: three for `neighbor` and for private disks (8ebcf02 or 792b182), and seven for `burst` on tmpfs and the shared disk (9f22f97). 2fc8806 always has three, from the first series.

| Storage, writes/s | Measure | QEMU | 2fc8806 | Without the window | twindisk | Its `peak-4k` |
|---|---|---|---|---|---|---|
| tmpfs, 20,000 | `neighbor`: quiet | 2,853 | 3,418 | | 1,562 | 1,907 (465 to 52,756) |
| | `burst`: quiet | 3,166 | 1,876 | 1,550 | 1,103 | 1,370 (623 to 2,150) |
| | `burst`: write plus flush | 4,231 | 5,513 | 3,353 | 1,614 | |
| Private, 10,000 | `neighbor`: quiet | 3,625 | 5,308 | | 1,507 | 1,363 (908 to 3,813) |
| | `burst`: quiet | 2,855 | 4,518 | | 3,879 | The same |
| | `burst`: write plus flush | 4,159 | 13,410 | | 4,358 | |
| Shared, 5,000 | `neighbor`: quiet | 19,956 | 6,668 | | 2,189 | 3,791 (3,695 to 5,272) |
| | `burst`: quiet | 7,856 | 5,173 | 6,476 | 7,053 | 5,018 (3,523 to 29,180) |
| | `burst`: write plus flush | 186,384 | 72,614 | 54,690 | 78,250 | |

The first series on tmpfs had a write plus flush of 0.69 times QEMU's, and the second 0.38. Noise in the references flatters the quiet guests' ratios. QEMU's own `peak-4k` was lower than twindisk's in every series: 577, 951, 585, 1,266 and 3,576.
On the shared disk the bursts overloaded every system in some runs, and twindisk in all seven. **There the window gains nothing, and lengthens bursts** (751 ms against 566).

### Zeroing

Steps of 10 ms made every other request on a loop device wait that long. A step may now take only twice as long as the smallest (fef847f). On a noisy 32-core machine that took the p99 beside zeroings from 6.9, 8.4 and 25 ms to 4.2, 4.5 and 4.5.
On tmpfs the steps never sleep, and kept woken threads waiting for a time slice. A `sched_yield` after each (792b182) took the p99 from 5.1 to 1.8 ms, in one noisy pair of runs. The cost to zeroing's throughput was not measured.

### Hostile guests, again

**No case caused an exclusion or a failover,** nor did any of the six at 200 IOPS (a137c38, `HOSTILE_SIZE=512MiB`). Cells are the p99 alone and beside the guest: on 8 vCPUs the medians of seven rounds of 2 s (792b182),
and on 32 cores each round without steal time (9f22f97 and bcb77eb).

| Hostile guest | tmpfs | Private disks | tmpfs, 32 cores | Private disks, 32 cores |
|---|---|---|---|---|
| Large writes | **954; 2,343** | 1,999; 2,228 | 203; 958 | 1,196; 1,991 and 930; 1,540 |
| Flushes | 1,032; 643 | **1,057; 3,113** | 212; 379 | 1,122; 2,753 and 1,147; 3,162 |
| Trims | **330; 750** | 475; 549 | 257; 477 | 1,057; 2,621 and 979; 3,162 |
| Zeroings | 2,703; 2,228 | **428; 1,606** | 193; 270 and 230; 330 | 1,286; 3,211 and 1,352; 2,785 and 1,130; 2,982 |
| 10,000 outstanding | 705; 987 | **444; 1,860** | 204; 506 and 289; 410 | 1,139; 2,753 |
| Unread replies | 578; 457 | 786; 647 | 208; 229 and 385; 279 | 905; 2,851 |

**Five of twelve cases miss 1.5 times on 8 vCPUs, and more on 32 cores.** The window's floor still lets a hostile guest double the node's load, and flushes, trims and zeroings have no window.
In the last column even unread replies, which cause no I/O, triple the p99. So something else falls into the second phase of a first round there, and it was not identified.

### T11

A test build switched verify on and off every 373 ms within one run of 60 s (72be39b). Cells are the median and the quartiles of 80 ratios of adjacent phases.

| Storage | `saturate`: writes/s | `peak`: p99 |
|---|---|---|
| tmpfs | 0.988 (0.95 to 1.03) | 1.07 (0.74 to 1.44) |
| Private disks, with 0.6 to 1.9 cores of steal time | 0.994 (0.87 to 1.21) | **1.14** (0.63 to 1.94) |
| Shared disk | 0.982 (0.90 to 1.07) | 1.04 (0.72 to 1.50) |

An earlier build, with phases of 500 ms, had 1.004, 0.984 and 0.964, and 1.34, 1.17 and 0.97. Its period of one second may have coincided with other periodic work.
The medians of three separate runs of `saturate` agree, in thousands of writes/s with and without verify. 2fc8806's verify fell to 4 to 13 MB/s, and twindisk's kept 53 to 60.

| Storage | QEMU, twice without | 2fc8806 | twindisk |
|---|---|---|---|
| tmpfs | 126; 125 | 225; 226 | 187; 190 |
| Private disks | 86; 86 | 78; 78 | 106; 103 |
| Shared disk | 34; 37 | 30; 32 | 35; 34 |

### Overload

With both copies on XFS on one loop device, `peak` at 12,000 writes/s takes 35,500 device operations a second, against QEMU's 30,200. The bytes differ by only 6%. The extra 3,100 reads fit the merges of partial blocks, and
the extra 2,200 writes the logs. So twindisk saturates the device earlier, and an open-loop backlog magnifies that in the p99. Offered 30,000 writes/s, 792b182 completed 24,500 and 24,300, and QEMU 25,800 and 24,800,
with 1.28 and 1.08 times QEMU's p99. A third pair, with over two cores of steal time, had 1.58. **It does not degrade better than the peer.**
