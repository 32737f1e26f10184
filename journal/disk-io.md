# Submitting disk I/O

## Problem

One thread serves many volumes (see [event-loop.md](event-loop.md)), so a submission must be cheap and must not
block. Handing every write to a thread never blocks, but costs wake-ups on both nodes.

## Roofline

A 32-vCPU AMD EPYC VM, Linux 7.3, one virtio disk, ext4 without a journal, with a load average of 45 to 85 from
unrelated jobs. One run each, under `chrt -r 1`.

| Operation | p50 (µs) | p99 (µs) |
|---|---|---|
| 4 KiB direct overwrite, depth 1 (fio, two runs) | 88; 92 | 881; 259 |
| `fdatasync` after it | 86 | 293 |
| 4 KiB loopback TCP round trip, blocking | 80 | 191 |
| The same, polling | 17 | 51 |

A wake-up thus costs about 30 µs, and a replicated write on disk cannot take much less than 105 µs.

## Options

`bench/writepath` at commit 4d4aa6c, which holds every engine (`TUNE_ENGINE`, `TUNE_SYNC`, and
`internal/store/experiment.go`). Two processes with 40 files each, 8,000 replicated writes/s, a flush every
32 writes, no spinning, `chrt -r 1`, three alternating runs of 1 s. Times are in µs; p50 and the primary's cores are medians.

| Engine | Overwrite p50 | p99 | Cores | First touch p50 | p99 | Cores |
|---|---|---|---|---|---|---|
| **AIO with `RWF_NOWAIT`, then threads** | 356 | 837; 913; 748 | 0.78 | 546 | 1,475; 1,199; 1,351 | 1.75 |
| AIO, blocking in `io_submit` | 358 | 834; 39,588; 951 | 0.82 | 666 | 17,329; 14,518; 14,518 | 0.90 |
| Threads only | 454 | 1,936; 14,486; 1,305 | 1.51 | 537 | 1,443; 967; 1,536 | 1.84 |
| io_uring, registered buffers and files | 423 | 1,298; 1,902; 5,137 | 0.85 | 808 | 12,994; 13,385; 87,572 | 1.22 |
| The same, with syncs in the ring | 403 | 1,113; 848; 1,024 | 0.79 | 639 | 32,000; 10,246; 33,942 | 1.21 |

| Sync | Flush p99, overwrite | Flush p99, first touch |
|---|---|---|
| **`fdatasync` on a thread** | 2,896; 1,980; 1,676 | 3,265; 1,963; 2,335 |
| `IOCB_CMD_FDSYNC` | 10,183 | 21,458; 48,565 |
| io_uring | 2,395; 1,554; 3,806 | 2,703; 1,541; 2,856 |

The comparison has a bias. Asynchronous first touches and `IOCB_CMD_FDSYNC` complete on per-CPU kernel workers,
which ran at normal priority on a busy machine, while the threads had real-time priority. At normal priority the
noise hid every difference except the threads' CPU cost. The first-touch tails may be much shorter on a quiet machine.

AIO with `RWF_NOWAIT` won: it was the best on overwrites, which is what thick volumes do, it matches the threads on
first touch, and it works where io_uring is forbidden. Its price is CPU on first touch. A file uses at most four
threads, plus one for syncs. tmpfs transfers are plain copies on the loop.

Three `IOCB_CMD_FDSYNC` runs are missing because they could not lock their images. Each followed an io_uring run,
whose registered files the kernel presumably still held after the process had exited. That would also delay a node's restart.

Not measured: XFS, and ext4 with a journal. A file system that refuses `RWF_NOWAIT` for a timestamp update sends
such writes to threads.

## Transient ENOSPC

fio on 16 sparse 100 GiB files in an empty 40 GiB ext4 file system without a journal got ENOSPC with 2% of it used. Smaller
file systems (0.5 to 8 GiB) did not reproduce it. `TestSparseWritesSurviveTransientNoSpace` failed in 4 of 5
runs without retries, and in none of 5 with them. The store retries with delays of 1 to 100 ms that add up to about
0.8 s. The first version used a deadline, under which a backlog could leave a write with a single retry.

## Failed syncs

Linux reports a write-back error once per open file, so of two overlapping `fdatasync` calls one can succeed
although data was lost. A file therefore runs one sync at a time, and a failure ends the queued syncs too. Syncs that
queue together share one call. At first a failure was permanent, but a node must be able to recover by a
resync without a restart, so remembering the failure is the caller's duty.
