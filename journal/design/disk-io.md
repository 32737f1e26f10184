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
threads. tmpfs transfers are plain copies on the loop.

Three `IOCB_CMD_FDSYNC` runs are missing because they could not lock their images. Each followed an io_uring run,
whose registered files the kernel presumably still held after the process had exited. That would also delay a node's restart.

Not measured: XFS, and ext4 with a journal. A file system that refuses `RWF_NOWAIT` for a timestamp update sends
such writes to threads.

## On a quiet machine

The real node, plaintext NBD, on an idle VM of the same kind with Linux 6.18, three alternated runs of 1 s. There the first design was slower than QEMU quorum
at saturation and level with it on `commit`. Two raw copies reach about 50,000 writes/s.

### Queue depth

Tracing showed `io_submit` blocking for 1 to 16 ms at saturation, and over a quarter of the writes going through `pwrite` on threads. `RWF_NOWAIT` does not cover the wait for one
of the device's 256 request tags. So 256 slots on each node blocked the workers, and the overflow to 160 threads made it worse. Now requests wait in user space, and files take
the free slots in turn.

| 4 KiB at depth 1,280 | Thousand writes/s | p99, ms |
|---|---|---|
| 256 slots, overflow to threads | 23.9 | 207 |
| 64 slots, a fair backlog | 42.5 | 44 |
| 96 slots | 51.0 | 36 |
| QEMU quorum | 36.4 | 54 |

A review found that three hung files could hold every slot. So there are 112, of which 24 go only to files that hold none; that cost nothing (36.9 against 37.1, on a busy host).
Huge pages for the buffer pool did not help `peak` (p99 12.8 against 5.0 ms).

### Syncs

The first comparison rejected `IOCB_CMD_FDSYNC`, and its bias was real. The kernel's worker runs on the submitting CPU, while a thread costs two wake-ups across CPUs.

| `commit` | Write p50 | p99 | Write + flush p99 |
|---|---|---|---|
| The first design | 498 | 1,297; 1,891; 1,997 | 2,644 |
| The new queue, syncs on threads | 408 | 1,352; 1,260; 1,098 | 2,084 |
| **Syncs through AIO** | 341 | 814; 802; 857 | 1,342 |
| The same without `RWF_NOWAIT` | 371 | 979; 913; 5,157 | 1,585 |
| QEMU quorum | 613 | 1,506; 4,510; 1,862 | 2,867 |

A wrong guess: that timestamp updates made most `RWF_NOWAIT` writes fail. Under fio, none of a second's overwrites went to a thread.
Part of the old loss on disk was not in this package at all: [verify](verify.md) synced sparse images hundreds of times a second.

### Engines again

`TUNE_ENGINE` in commit cddf931. All three share the queue above, and io_uring has registered buffers and files.

| Engine | `peak-4k` p50 | p99 | Cores | Maximum, thousand/s | First touch, thousand/s |
|---|---|---|---|---|---|
| **AIO** | 304 | 967; 927; 1,336 | 5.3 | 46.0 | 17.6 |
| io_uring | 483 | 12,009; 1,474; 3,973 | 6.0 | 40.3 | 11.4 |
| Threads | 775 | 1,964; 2,707; 3,324 | 7.2 | 38.4 | 16.6 |

io_uring probably loses because it completes a request on the thread that submitted it, which Go may have put to sleep or to other work; that was not profiled.
First touches of `uniform` overload ext4 under every engine, and under QEMU (12.4).

## `peak` on one shared disk

For 0.2.0, `bench/targets.sh` gave a write p99 of 790 ms with the defaults, 41 ms over plaintext NBD, and 350 ms for QEMU. The suspects were extra I/O (checksum tables,
syncs, extent allocation), verify, and vhost-user's queue depth. But those rows run minutes apart. Here each system ran directly after the other, for 3 s, on the idle
32-vCPU VM, while `/sys/block/vda/stat` was sampled.

| | Write p99, ms, in the order of the rounds | Median | Device writes/s; MB/s | Device reads, MB/s |
|---|---|---|---|---|
| QEMU quorum | 1,215; 484; 352; 940; 1,518; 111 | 712 | 42,600; 850 | 255 |
| Defaults, verify at 55 MB/s | 289; 18; 219; 369; 329; 26 | 254 | 42,500; 840 | 335 |
| Plaintext NBD, the same verify | 279; 37; 32; 531; 262; 188 | 225 | 42,700; 845 | 335 |
| Defaults without verify | 219; 4.6; 48 | 48 | 42,800; 845 | 235 |
| Defaults, guests without flushes | 60; 222; 8 | 60 | 40,600; 840 | 335 |
| Defaults, uniform offsets in place of Zipf | 746; 851; 49 | 746 | 43,000; 860 | 330 |

The device columns are from a run that kept up with the load.

- **The cause is the disk's varying capacity.** `peak` needs 58,000 I/Os and 1.1 to 1.2 GB/s, and the disk delivers about that: in the slower runs it took 650 to 830 MB/s of
  writes, also from QEMU. An open-loop backlog turns a shortfall of 5% into hundreds of milliseconds. The defaults beat QEMU in all six rounds, and do not differ from NBD.
- **There is no write amplification.** Both systems send the same writes. Only verify adds I/O: 100 MB/s, or 9% of the bytes. It [now yields](verify.md#yielding-to-queued-guests).
- The whole shortfall falls on the four busiest volumes, under both systems. The other 36 completed their 10,000 writes/s in every run.
- The 4 ms of two raw copies is no roofline for this load: it has no reads, which are 15,000 of the I/Os.

A wrong guess: that range locks on hot blocks, or epochs, leave the device idle. Without hot blocks or without flushes the tail remains.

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
