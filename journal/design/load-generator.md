# The load generator

## Problem

The targets are tail latencies of a server that answers in about 50 µs. fio is not open-loop, cannot speak vhost-user
here, and never changes a buffer in flight. A generator built on Go timers and a goroutine for each request would add
several thread wake-ups, of about 40 µs each, to every sample.

## Design

- A few event loops own the connections, and poll them with `ppoll`. They either spin or sleep on a `timerfd`, which has
  no timer slack. Spinning loops are not locked to threads, because Go preempts them every 10 ms and a locked goroutine
  resumes through a thread hand-off. That choice was reasoned, not measured.
- A loop sees a vhost-user reply only through its interrupt. Polling the used ring would be faster, but would hide lost
  interrupts and spare the server a cost that real guests impose.
- Each guest builds its next request ahead of its scheduled time, so that generating up to 256 KiB is outside the latency.
- The mutator and the loops exchange buffers through polled queues, so that a preempted mutator delays no reply.
- Overlapping writes to hot blocks are not serialized, as that would close the loop. The checker instead tracks which
  writes were concurrent.

## What went wrong

- **A lost interrupt, only under `-race`.** The driver stores `used_event` and then loads the used index, which needs a
  full fence. A queue hung with 256 unseen completions in three of three race-detector runs, and in none of three normal
  runs. With a swap in place of the atomic store it passed three of three.
- **Sectors that were never written.** Against `qemu-storage-daemon` on buffered files, reads of hot blocks sometimes
  returned such sectors, in the burst after a reconnect. Reads from the page cache are not atomic against concurrent
  writes. The checker now reports a byte-wise mix of allowed writes as a torn sector, and `--allow-torn-sectors` accepts it.
  With that flag the mismatches did not return. twindisk is held to whole sectors.

## Measurements

On an idle 32-vCPU VM, the lag p99 against twindisk over vhost-user was 23 to 26 µs in `peak-4k` and 33 to 42 µs in `peak`
(three runs each). [The results of 0.2](results-0.2.md#performance) have QEMU quorum's figures from that machine.

The figures below were taken on a 32-vCPU VM that was compiling and testing at the same time, with a load average of 20 to 130. **The
tails below measure that contention, and are no baseline.**

### Floor

`peak-4k` over vhost-user against four `qemu-storage-daemon` processes with the `null-co` driver. Ranges of three
alternating runs of 1.5 s at a load average of 23, in µs. Lag is the time from an arrival's schedule to its submission.

| Loops | Lag p50 | Lag p99 | Write p50 |
|---|---|---|---|
| 4, spinning | 3.3 to 3.4 | 618 to 1,058 | 97 to 131 |
| 4, sleeping | 45 to 101 | 1,787 to 2,781 | 174 to 483 |
| 1, sleeping | 42 to 55 | 2,220 to 2,609 | 192 to 317 |

Spinning cuts the median lag by a factor of 13 or more, so it is the default where there are CPUs to spare. At a load average
near 100 its lag p99 was 7 to 12 ms, against 1.6 to 4.7 ms for sleeping: an overloaded scheduler favors threads that sleep.

### QEMU quorum

QEMU 7.2.22 over NBD, at a load average of 30 to 95. Medians of three runs, with ranges.

    SECONDS=3 SYSTEMS=qemu PROFILES='peak peak-4k' STORAGE='tmpfs disk' GUEST_FLAGS='--touched 1GiB --warmup 1s' bench/compare.sh

| Profile | Storage | Writes/s | Write p50, µs | Write p99, ms | Write + flush p99, ms | Cores, both nodes | Lag p99, ms |
|---|---|---|---|---|---|---|---|
| `peak-4k` | tmpfs | 20,005 | 338 (220 to 415) | 8.6 (7.5 to 9.6) | 11.4 | 3.1 (2.6 to 3.6) | 4.1 |
| `peak-4k` | disk | 19,988 | 681 (510 to 3,031) | 14.2 (6.1 to 44.9) | 33.0 | 3.9 (3.7 to 4.3) | 4.5 |
| `peak` | tmpfs | 20,012 | 1,852 (901 to 2,773) | 24.7 (11.5 to 44.8) | 41.2 | 5.0 (4.5 to 5.1) | 8.2 |
| `peak` | disk | 17,077 | 40,075 (14,778 to 270,008) | 1,085 (287 to 1,248) | 1,353 | 4.8 (4.5 to 5.1) | 815 |

On disk the peer did not sustain `peak` in these runs. No run had an error or a mismatch.
