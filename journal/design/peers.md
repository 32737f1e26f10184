# Release 0.4.0 against Vitastor, SPDK, QEMU quorum and DRBD

A model made these measurements, to find which system sets the standard for speed.

## Method

Seven vCPUs of a shared Xeon VM, loopback, 40 prefilled volumes of 16 MiB, uniform offsets, no verify or scrub load.
The client is fio 3.33, patched for a crash with Poisson rates and to sleep instead of spinning. Vitastor uses its own fio engine, and the others one vhost-user-blk engine that I wrote.
All systems ran side by side and took each load in random order, for 1 to 2.5 s.

The hypervisor withheld over 0.1 cores in 576 of 1,080 runs. So **each cell is the median of the three runs with the least steal time**, out of 4 to 14. The rows "all runs" include the worse ones. Even the selected disk runs had up to 1.3 cores of steal.

Limits:
- Runs are short, volumes are small, and fio is not open-loop. Checksum caches and long checkpoints are not stressed.
- Loopback hides network latency. Vitastor's clients have one more TCP hop.
- The first of two passes included the clients' connects and disconnects, which inflate p99.9 (marked *).
- SPDK ran on Debian's older DPDK 22.11, and Vitastor with another revision of its B-tree library.
- I discarded a sequential pilot, whose latencies varied up to tenfold between minutes.

| System | Durability | Integrity |
|---|---|---|
| twindisk e2607a65 (0.4.0), 009fd02 | Defaults. A flush reaches both nodes | Private copy, stored checksums, TLS |
| Vitastor 3.2.3, new store, two OSDs, two replicas | Loop and tmpfs: `immediate_commit=all`. Disk: `none`, so clients flush | *bare*: none. *safe*: CRC32C per 4 KiB and AES-GCM |
| Vitastor *other* | The opposite commit mode; on the disk with `directsync` | CRC32C, wire checksums |
| SPDK 26.09 raid1: AIO and NVMe/TCP, one polling core per node, no huge pages | `enable_flush` on. **By default it drops remote flushes** | None; no dirty bitmap |
| QEMU 7.2 quorum, 16 daemons, Unix-socket link | A flush reaches both copies | None |

On loop devices, Vitastor and SPDK use the raw device, and the others ext4. On the disk, all use files.

## Results

Latencies are p50 / p99 / p99.9 in µs. Cores are those of both servers, without the kernel's loop workers. The client adds 0.3 cores at 20,000 writes/s, or 0.8 with Vitastor.
Mixed is 10,000 writes/s of 4 to 256 KiB. Loads with a rate flush after every 32 writes of a volume.

**A write-through loop device for each node**

| | 0.4.0 | 009fd02 | SPDK | QEMU | Vitastor bare | safe | other |
|---|---|---|---|---|---|---|---|
| Depth-1 write | 75/136/234 | 70/175/257 | 50/96/208 | 75/173/305 | 131/305/424 | 161/416/545 | 125/297/553 |
| Write plus flush, mean | 160 | 112 | 81 | 155 | 130 | 178 | 231 |
| That flush | 52/117/264 | 31/59/117 | 29/56/103 | 69/165/257 | no-op | no-op | 78/194/371 |
| Depth-1 read | 23/50/98 | 25/43/86 | 23/45/81 | 37/76/138 | 56/169/236 | 70/202/259 | 60/175/249 |
| 20,000 writes/s | 181/510/864 | 105/420/1,188 | 108/305/848 | 144/346/741 | 289/700/1,090 | 399/1,237/4,293 | 358/1,073/1,761 |
| Its cores | 2.0 | 2.0 | 2.0 | 2.5 | 1.6 | 1.7 | 1.8 |
| All runs: p50; p99; worst p99 | 210; 692; 2,056 | 128; 420; 1,004 | 128; 473; 1,860 | 146; 358; 1,237 | 322; 973; 2,900 | 503; 1,765; 11,862 | 469; 1,450; 5,538 |
| Mixed | 206/618/889 | 163/518/832 | 144/457/54,264* | 179/395/569 | 338/1,597/2,441 | 537/4,112/16,056 | 379/1,384/2,638 |
| Its cores | 2.8 | 2.8 | 2.0 | 1.6 | 1.4 | 1.6 | 1.6 |
| 4 KiB maximum, thousands: IOPS; per core | 110; 18 | 150; 25 | 123; 62 | 171; 29 | 56; 29 | 39; 20 | 40; 20 |
| 128 KiB: MB/s; cores | 2,127; 6.2 | 2,171; 6.1 | 2,616; 2.0 | 2,905; 5.1 | 1,113; 2.0 | 627; 2.0 | 879; 2.0 |
| Device writes per node: at 20,000/s; per write plus flush | 2.08; 4.4 | 1.05; 2.0 | 1.0; 1.0 | 1.0; 1.0 | 1.7; 2.0 | 1.7; 2.0 | 2.7; 3.8 |
| Device bytes per guest byte, mixed | 1.24 | 1.03 | 1.05 | 1.00 | 2.08 | 2.02 | 2.18 |

**The real disk: both copies on it, volatile cache**

| | 0.4.0 | 009fd02 | SPDK | QEMU | Vitastor bare | safe | other |
|---|---|---|---|---|---|---|---|
| Depth-1 write | 159/342/758 | 88/198/346 | 73/161/404 | 104/220/391 | 179/481/889 | 216/561/1,028 | 305/676/905 |
| Write plus flush, mean: selected; all runs | 734; 2,860 | 245; 1,659 | 194; 1,264 | 317; 2,101 | 483; 1,692 | 645; 1,938 | 1,170; 1,623 |
| Depth-1 read | 43/119/586 | 39/93/157 | 40/100/146 | 58/131/228 | 89/285/375 | 101/346/416 | no quiet run |
| 10,000 writes/s | 602/2,507/4,358 | 200/1,073/2,671 | 200/840/15,401* | 226/660/1,466 | 684/2,056/8,454 | 709/4,293/34,865* | 2,146/3,621/4,555 |
| Its cores | 2.0 | 1.9 | 1.9 | 1.7 | 1.5 | 1.5 | 1.2 |
| All runs: p50; p99 | 2,949; 8,503 | 721; 2,376 | 668; 3,457 | 606; 1,827 | 1,556; 6,095 | 1,860; 12,845 | 2,703; 4,948 |
| Mixed: p50 / p99 | 2,212/8,716 | 367/1,892 | 322/1,712 | 272/979 | 1,450/11,076 | missed the rate | 7,307/19,005 |
| 4 KiB maximum, thousands; 128 KiB MB/s | 29; 677 | 45; 622 | 41; 700 | 37; 719 | 24; 648 | 22; 544 | 19; 454 |

**tmpfs**

| | 0.4.0 | 009fd02 | SPDK | QEMU | Vitastor bare | safe |
|---|---|---|---|---|---|---|
| Depth-1 write | 53/98/181 | 45/95/196 | 38/84/224 | 56/125/216 | 124/272/444 | 155/387/522 |
| 20,000 writes/s, noisy: p50 / p99 | 108/436 | 70/204 | 167/684 | 157/774 | 371/1,352 | 416/2,605 |
| 4 KiB maximum, thousands: IOPS; per core | 170; 28 | 192; 33 | 137; 69 | 211; 35 | 55; 23 | 38; 17 |

**Faults, three runs each**

| | twindisk 0.4.0 | Vitastor | SPDK | QEMU |
|---|---|---|---|---|
| Longest write when the second node is killed | 14 to 16 ms | 11 to 16 s; tuned 2.6 to 3.0 s | not run | not run |
| When it is stopped | 476 to 489 ms | 12 to 16 s; tuned 2.5 to 2.7 s | not run | not run |
| Differing blocks after 10,008 writes with changing buffers | 0 | not compared | 3,004; 3,091; one handshake timed out | 8,107 to 8,273 |

Vitastor's tuned runs have a 2 s lease and 1 s pings. Its OSD is also the primary for some blocks, and twindisk documents 3.1 s for a primary's loss.
Vitastor sends a buffer once, so its replicas get the same bytes. But with its default wire checksums, a continuously changing buffer completed **no write in 6 s** (one run). With GCM or without checksums, writes continued.

## DRBD 8.4.11, protocol C, in two emulated guests

Counts are per 4 KiB write on a 100 GB volume, medians of three runs of 500 writes. Each write took one data write per node and one round trip. The secondary wrote no metadata.

| Offsets | Activity log extents | Metadata writes; flushes at depth 1 | At depth 32 |
|---|---|---|---|
| Hot 1 GiB | 1,237 (default) | 0; 0 | 0; 0 |
| Uniform | 1,237 | 0.94; 1.88 | 0.11; 0.22 |
| Uniform | 6,433 | 0.72; 1.44 | 0.11; 0.21 |
| Uniform | 65,534, warm | 0; 0 | 0; 0 |

Barriers add one asynchronous round trip and one flush of the secondary per write at depth 1, or 0.05 at depth 32.
**A guest's flush does not wait for the secondary:** it returned in 10 ms while that VM was stopped (twice). The source turns an empty flush into a barrier.

| Buffer | Differing blocks, no digest | With `data-integrity-alg crc32c` |
|---|---|---|
| Unchanged | 0 of 1,000 | 0 of 1,000 |
| Changed once | 256 of 2,479 | 29 of 615, and 42 rejected writes |
| Changed continuously | 2,826 of 3,000 | 16 of 107, and 45 rejected writes |

DRBD then showed `UpToDate/UpToDate` and `oos:0` every time. With both guests on one CPU, the digest rejected only 3 writes and missed 1,160 differences. Emulation widens these windows, so the rates do not transfer to hardware.
