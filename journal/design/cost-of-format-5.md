# The cost of format 5's base path

The base path makes every acknowledged write durable: a record in the log, and then the image. It was to be at most 10% slower than 0.4.0 (e2607a65) in sync. **It misses that in three of five rows.**

All runs are of `bench/compare.sh` on an otherwise idle 32-vCPU AMD EPYC machine, with the systems in turn. Each cell lists every run, in µs. Every run held its rate.

## Runs of 20 s, commit 8ee48ecb

| Row | System | p50 | p99 | p99.9 | Write and flush |
|---|---|---|---|---|---|
| T1 | Format 5 | 122, 88, 96 | 537, 343, 344 | 7,799, 5,833, 932 | 959, 608, 616 |
| | 0.4.0 | 151, 114, 82 | 493, 408, 226 | 2,329, 855, 341 | 893, 757, 390 |
| | QEMU | 227, 223, 228 | 520, 519, 517 | 803, 1,032, 752 | 1,015, 1,009, 1,002 |
| T2 | Format 5 | 142, 168, 171 | 539, 568, 582 | 21,200, 1,669, 12,000 | 844, 957, 950 |
| | 0.4.0 | 240, 155, 163 | 752, 492, 504 | 2,380, 775, 965 | 1,244, 755, 815 |
| | QEMU | 250, 238, 242 | 790, 717, 736 | 1,241, 1,174, 1,249 | 1,308, 1,210, 1,227 |
| T3-private-4k | Format 5 | 306, 312, 301 | 1,140, 1,319, 1,165 | 6,996, 6,685, 4,592 | 1,725, 2,161, 1,853 |
| | 0.4.0 | 411, 335, 362 | 1,269, 1,153, 1,117 | 48,300, 4,155, 4,321 | 2,002, 1,840, 1,831 |
| | QEMU | 393, 377, 364 | 798, 777, 742 | 2,589, 2,070, 1,384 | 1,281, 1,293, 1,221 |
| T3-private-peak | Format 5 | 440, 413, 380 | 1,583, 1,637, 1,318 | 5,833, 5,489, 4,645 | 2,558, 2,595, 2,094 |
| | 0.4.0 | 513, 367, 413 | 1,691, 1,190, 1,322 | 5,198, 5,452, 4,747 | 2,937, 1,912, 2,045 |
| | QEMU | 452, 473, 464 | 1,123, 1,217, 1,187 | 1,938, 3,121, 1,970 | 1,612, 1,741, 1,712 |

## Runs of 8 s, commit 83af5779

| Row | p99 of format 5 | of 0.4.0 | Ratio of the medians | The same in the runs of 20 s |
|---|---|---|---|---|
| T1 | 361, 429, 367 | 425, 477, 450 | 0.82 | 0.84 |
| T2 | 653, 581, 603 | 733, 633, 589 | 0.95 | 1.13 |
| T3-private-4k | 1,320, 1,337, 1,295 | 1,390, 1,084, 1,053 | 1.22 | 1.01 |
| T3-private-peak | 1,522, 1,708, 1,926 | 2,316, 1,573, 1,489 | 1.09 | 1.20 |
| T3-shared-4k | 12,600, 10,100, 5,677 | 5,956, 3,523, 4,123 | 2.45 | |

## Reading

- The two series disagree by 20% on two rows, and most medians lie within 0.4.0's range. Only the loss on the shared disk is beyond doubt. An earlier series gave 1.17 on T3-private-peak between two commits with the same mirrored write path, one of which ran after QEMU.
- On a disk with a volatile cache, a write now waits for two cache flushes in series, and in 0.4.0 for one. That is read from the code, and not traced. Logged payloads are the designed remedy.
- **p99.9 on tmpfs is several milliseconds in four of six runs,** against one of about 2 ms in each row of 0.4.0. The cause is not traced. The first suspect is the checkpoint of all volumes at half a ring.
