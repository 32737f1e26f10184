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
