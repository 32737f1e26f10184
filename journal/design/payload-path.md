# The payload path

On the base path a write takes two durable disk operations in series: its record, and then the image. On the payload path it takes one, and its flush takes none.
The rules are in [the architecture](../../docs/internals/architecture.md#the-payload-path). This note has the reasons and the measurements.

## Where it differs from the plan

| Plan | Built | Why |
|---|---|---|
| A record with a payload is closed at once | The record is an ordinary one, and the payload a second entry that outlasts it | The recovery tables need no row for payloads. Each node chooses its path alone, so a node with a full share delays nobody |
| Write-back starts at once | After 50 ms, one pass for each volume, with 2 writes in flight | Each pass costs a sync. See the delays below |
| A checkpoint appends pending payloads again | It lags by up to an eighth of the ring, and stores older payloads in the volume's state | Appending needs ring space at the moment when the ring is full |
| A replay writes to the image | It restores the payloads in memory. They are written after table A | A restored log would replace later writes |
| Any small write | Only writes to blocks that are known to be allocated, and [only where that gains](when-to-log.md) | ENOSPC must reach the guest before the acknowledgement |
| A large write waits for the payloads that it overlaps | It is logged too | It would wait for up to a pass |

Two rules came from tests, and not from the model:

- **A disk that is restored while the witness is lost** cannot be told from a current one. If the witness's incarnation has changed, a replay first copies the bytes that it replaces to the quarantine.
- **A volume that the catalog has lost** still has payloads in the log. A forced promotion writes them to its image before the image is adopted.

## Measurements

All runs are of `bench/compare.sh` on an otherwise idle 32-vCPU AMD EPYC machine, with the systems in turn. They last 4 s, which is short: differences under 20% mean little. Each cell lists every run, in µs.

The final settings were timed together only in the last table. The rows `uniform`, `commit` and `full` have not been timed.

### The threshold

A second pair ran beside these on the shared disk, which probably caused the tails on private disks. The delay was 20 ms.

| Row | Largest payload | p99 | Write and flush | Cores | Device bytes for a guest byte |
|---|---|---|---|---|---|
| T2 | 0.4.0 | 655, 704, 581 | 1,041, 1,122, 931 | 4.5 to 4.9 | |
| | None: the base path | 604, 452, 574 | 976, 726, 928 | 3.9 | |
| | **32 KiB** | 522, 616, 514 | 849, 1,007, 817 | 4.1 to 4.3 | |
| | 64 KiB | 597, 760, 557 | 952, 1,220, 952 | 4.6 to 5.1 | |
| T3-private-peak | 0.4.0 | 3,793, 1,581, 24,461 | | | 1.25 |
| | None | 1,210, 1,071, 1,153 | 1,972, 1,539, 1,792 | | 1.20 |
| | **32 KiB** | 945, 1,127, 1,305 | 1,448, 1,867, 2,417 | | 1.63 |
| | 64 KiB | 1,253, 976, 906 | 1,504, 1,468, 1,609 | | 1.84 |
| T3-shared-peak | 0.4.0 | 65,929, 819,986, 61,407 | | | |
| | **32 KiB** | 8,323, 8,667, 12,698 | | | 1.55 |
| | 64 KiB | 131,858, 6,107, 12,149 | | | 1.74 |

64 KiB exceeds the 1.8 device bytes of T10 and the cores of T2. Without a limit, T2's p99 was 2,000 to 6,062 in an earlier series, against 963 to 1,180 at 32 KiB.
On tmpfs and private disks the payload path does not improve the p99 of `peak`, in which the large writes are the slowest.

### The delay, and the batches in flight

| Row | Variant | p99 | Write and flush | Cores |
|---|---|---|---|---|
| T1 | 0.4.0 | 583, 428, 428 | 1,093, 821, 801 | 2.1 to 2.2 |
| | The base path | 379, 304, 302 | 653, 517, 527 | 2.1 to 2.3 |
| | 20 ms | 390, 364, 369 | 479, 414, 604 | 2.6 to 2.9 |
| | **50 ms** | 270, 298, 234 | 321, 369, 283 | 2.1 to 2.8 |
| T3-shared-4k | 0.4.0 | 5,263, 10,076, 9,880 | 8,864, 22,020, 21,545 | |
| | 5 ms | 3,615, 9,921, 2,533 | | |
| | 20 ms | 2,431, 1,689, 1,827 | 3,389, 2,204, 2,429 | |
| | 20 ms, 2 batches in flight instead of **4** | 2,451, 2,292, 2,836 | | |

The delay cannot grow much: an idle volume's image must be complete within 100 ms.
In a profile of T1's primary at 20 ms, write-back took 10% of the CPU time, the payloads in memory 3.5%, and the larger appends 2.5%.

### A backlog

Under saturation the share is full, and a base-path write over a payload waits for the running pass. So a pass takes steps that are 16 times as large once half of a share is used. These runs last 2 s.

| T6-volume | 1,000 writes/s | p99 |
|---|---|---|
| 0.4.0 | 82, 75, 77 | 2,449, 2,763, 2,312 |
| The base path | 74, 81, 81 | 3,369, 2,515, 3,197 |
| Small steps only | 60, 56, 56 | 35,586, 36,143, 21,905 |
| **Larger steps** | 64, 66, 76 | 3,668, 3,250, 3,156 |

That is 0.86 times 0.4.0's rate, and T6 requires 1.25. A saturated volume gains nothing from payloads, so it now [writes through](when-to-log.md).

## Open

- A sole node logs no payloads.
- A FUA write is followed by a flush even if it was logged. That flush needs no disk operation.
- [L301](../bugs/L301-complete-replays-restored-log.md) and [S303](../bugs/S303-stalled-image-on-full-disk.md).
- The floor of each stage has not been measured.
