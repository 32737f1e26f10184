# What the write log costs

## Against the last commit without it

Both commits have the same scheduler and transport. The machine is a 32-vCPU AMD EPYC VM with one virtio disk, which has a write-back
cache and no FUA, and ext4 without a journal. Figures are µs unless stated: the median and range of three alternated runs of 7 s, with
TLS over vhost-user. The disk is offered 10,000 writes/s. **The host was busy during the first round**, most of all in the runs
of 2fc8806, which gives their upper ends.

```sh
env SECONDS=7 ROWS='T1 commit degraded T12 T3-4k T3-commit T13' bench/compare.sh old=OLD/bin new=bin
```

| Load | Measure | 2fc8806 | With the log (0bb3787) |
|---|---|---|---|
| `peak-4k`, tmpfs | write p99 | 287 (284 to 1,035) | 282 (256 to 617) |
| | write p99.9 | 1,177 (871 to 13,100) | 3,461 (1,486 to 11,000) |
| | write + flush p99 | 524 (500 to 1,487) | 525 (467 to 765) |
| | cores | 2.0 + 1.3 | 2.0 + 2.0 |
| `commit`, tmpfs | write p99 | 211 (183 to 2,351) | 214 (187 to 255) |
| | write + flush p99 | 285 (260 to 942) | 309 (280 to 344) |
| | cores; writes/s | 3.9 + 3.0; 47,500 | 4.2 + 3.4; 43,700 |
| `peak-4k`, disk | write p99 | 2,783 (605 to 9,765) | 3,678 (1,925 to 4,106) |
| | write + flush p99 | 4,977 (1,199 to 13,900) | 5,644 (3,772 to 5,714) |
| | cores | 2.0 + 1.9 | 2.0 + 1.9 |
| `commit`, disk | write p99 | 1,841 (989 to 4,379) | 1,244 (727 to 3,258) |
| | write + flush p99 | 2,212 (1,223 to 5,550) | 2,296 (1,501 to 3,463) |
| | cores; writes/s | 2.7 + 2.2; 14,200 | 2.7 + 2.6; 12,400 |
| Degraded `peak-4k`, tmpfs | write p50 | 20 (17 to 24) | 30 (28 to 31) |
| | write p99 | 131 (110 to 824) | 257 (251 to 314) |
| | cores | 1.05 | 1.2 |
| Degraded `peak-4k`, disk | write p50 | 388 (336 to 491) | 1,395 (1,176 to 2,072) |
| | write p99 | 1,798 (790 to 4,108) | 5,849 (3,598 to 7,176) |
| | cores | 1.6 | 2.3 |
| `kill -9` and restart of the primary at `peak`, tmpfs | guests' longest stall, ms | 386 (358 to 813) | 323 (283 to 330) |
| | until it can fail over, ms | 329 (327 to 747) | 404 (400 to 438) |

- In sync on tmpfs, the log does not move the write p99. It adds 8% to a write plus its flush in `commit`, and some CPU.
- In sync on disk the first round hides a cost. Repeated on a quiet host with commit 40b5a08, `peak-4k` had a write p99 of 1,084 (771 to 4,571)
  against 734 (660 to 893), a write + flush p99 of 2,537 (1,912 to 7,041) against 1,622 (1,260 to 1,704), and a p99.9 of 7,614 against 2,091.
  A flush now also commits the log, whose cost is below. The cause of the write tail is not established. One candidate:
  volumes with equal rates allocate the next 256 KiB of their log files in the same second.
- A degraded write's p99 is twice as long on tmpfs, and 3.3 times on disk.
- A restarted daemon serves about as soon as before, and can fail over 75 ms later.

## Repeated for release 0.3.0

Commit 8778683 against 2fc8806, on two VMs of the same kind: three alternated runs of 5 s, with the rows of `bench/rows.txt`. A dagger (†) marks
rows during which the host was busy: the vCPUs waited for 16 to 178 s in all, against at most 4.4 s in the others. No run was dropped.

| Row | Measure | 2fc8806 | 8778683 |
|---|---|---|---|
| T1 | write p99 | 298 (267 to 372) | 324 (317 to 546) |
| | write p99.9 | 2,249 (675 to 3,639) | 1,987 (1,356 to 4,940) |
| | write + flush p99 | 518 (400 to 578) | 664 (616 to 926) |
| | cores | 2.0 + 1.2 | 2.0 + 1.8 |
| T1† | write p99 | 301 (290 to 6,693) | 418 (285 to 293,000) |
| | write p99.9 | 723 (535 to 12,500) | 11,300 (1,108 to 338,000) |
| | cores | 2.0 + 1.7 | 2.1 + 1.9 |
| T2 | write p99 | 685 (641 to 703) | 624 (607 to 2,920) |
| | write + flush p99 | 989 (834 to 1,026) | 938 (899 to 4,119) |
| | cores | 3.0 + 2.1 | 3.0 + 2.2 |
| T2† | write p99 | 1,346 (650 to 6,529) | 1,305 (691 to 154,000) |
| T3-4k | write p99 | 918 (872 to 1,140) | 1,074 (716 to 1,452) |
| | write p99.9 | 7,258 (7,000 to 7,410) | 2,554 (1,936 to 5,419) |
| | write + flush p99 | 1,796 (1,567 to 2,044) | 2,804 (1,625 to 3,695) |
| T4-4k† | write p99 | 3,416 (303 to 11,000) | 3,019 (386 to 5,853) |
| T5-peak | write p99 | 686 (637 to 690) | 736 (729 to 837) |
| T12-restart† | guests' longest stall, ms | 1,029 (383 to 1,193) | 336 (334 to 382) |
| T13-degraded† | write p50 | 385 (362 to 415) | 1,704 (1,328 to 7,873) |
| | write p99 | 890 (881 to 901) | 9,429 (3,002 to 127,000) |
| | cores | 1.6 | 2.3 |

The degraded p99 is 10.6 times as long, and 3.4 times in the best runs. On tmpfs, a write plus its flush in T1 takes 28% longer, which the first comparison did not show.

## Why degraded writes are slower on disk

A node that serves alone writes and syncs both log files, and then the image. At 250 writes/s per volume few commits are shared:
10,000 writes/s cause about 29,000 writes and 29,000 syncs a second, three times as many as without the log.

The variants below are experimental builds of one commit, alternated three times for 4 s, with `peak-4k` on 256 MiB.

| Degraded | Write p50 | Write p99 | Cores |
|---|---|---|---|
| As it is | 2,136 (1,642 to 2,302) | 6,124 (4,751 to 6,488) | 2.4 |
| `RWF_DSYNC` for the log, in place of write plus `fdatasync` | 2,732 (1,476 to 3,303) | 8,659 (4,033 to 14,800) | 2.0 |
| `RWF_DSYNC` for the log and the image | 1,196 (1,123 to 1,975) | 6,824 (4,135 to 15,500) | 2.0 |
| Without the log's mirror (unsafe) | 1,077 (922 to 1,588) | 2,914 (2,685 to 3,478) | 2.0 |

| In sync | Write p99 | Write + flush p99 |
|---|---|---|
| As it is | 897 (683 to 1,785) | 2,365 (1,606 to 3,756) |
| `RWF_DSYNC` for the log | 769 (757 to 1,140) | 1,909 (1,713 to 2,441) |
| A flush commits no log (unsafe) | 833 (757 to 863) | 1,682 (1,467 to 1,760) |

## Decision

[The group log](group-log.md) has since replaced this design. At the time, nothing changed. Without FUA, `RWF_DSYNC` makes the kernel issue the same cache flush. It saves some CPU and may shorten the median,
but no p99 improves beyond its range. On a disk with FUA or without a volatile cache it should halve the device's operations, so it
is worth measuring there. The mirror is half of the degraded latency, and stays: it is all that protects a sole node from one damaged log file.
