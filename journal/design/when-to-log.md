# When to log a payload

## Problem

[The payload path](payload-path.md) logged every write of up to 32 KiB. That won on disks and for flushes. It cost `peak` on tmpfs 8% of its p99 and 0.3 cores,
a saturated volume a quarter of its rate, and 200 volumes at 100,000 writes/s up to five times their p99.

## The rule

A payload saves its write one operation of the image, and the next flush a round trip, unless an earlier write has made that necessary.
Its copies take about 6 µs for each block, and delay every write that the node is handling. So a replica logs a write if

    6 µs × (blocks × the node's writes in 100 µs + its own queue beyond 16) ≤ 2 × its image's least latency + 30 µs for a flush

`storage/replica/payload_gain.go` has it. Both nodes see the same rate and nearly the same queue, so they agree without a message if their disks are alike.

| Load | Result |
|---|---|
| Any disk at a low rate | Logged |
| tmpfs, `peak-4k` at 20,000/s | Logged, for its flushes |
| tmpfs, `peak` | Logged from a flush until the first large write |
| tmpfs from about 60,000 writes/s | Written through |
| Private and shared disks at 10,000/s | Logged |
| One volume at depth 128 | Written through |

| Wrong guess | What happened |
|---|---|
| The image's mean latency, or one that may grow by half with each sample | A long turn or a queue inflates it, so overload turned logging on. It is now the minimum, which may double every 5 s |
| The node's rate is enough | A closed loop has two stable states. Logging halved one volume's rate, and that rate then justified logging. The queue's term ends that |
| Stop logging at half a share | Built, and not needed beside the queue's term |
| The least latency once, and the whole queue | The shared disk then had a slot p99 of 3,212 µs, against 2,670 when everything was logged. Hence the factor 2, and the 16 free writes |

## Measurements

Otherwise idle 32-vCPU AMD EPYC (Zen 3) VMs, a fresh one for each series. Whole runs of 3 s differ by a quarter, so most variants alternated every 250 ms within one run of 8 to 12 s.
A *slot p99* is the median of those slots' p99s. Commit c5c3a11e has the patches. Latencies are in µs, and each figure is one run. The rule still had its first constants: see the last row above.

| Slot p99; cores | Always | The rule | Never |
|---|---|---|---|
| 200 volumes, `peak-4k` at 100,000/s | 3,354; 5.8 + 3.6 | 690; 5.1 + 3.1 | |
| The same on another machine: whole runs, p99 | 713; 4.3 + 3.2 | 689 and 1,055; 4.2 to 5.3 + 3.1 | 1,066; 5.2 + 2.7 |
| 200 volumes, `peak` at 50,000/s | 882; 5.5 + 3.2 | 951; 5.0 + 3.1 | 893; 4.8 + 2.8 |
| tmpfs, `peak` | 465; 2.28 + 1.63 | 478; 2.22 + 1.58 | 433; 2.21 + 1.57 |
| Private disks, `peak` | 819 | 844 | 1,056 |
| The shared disk, `peak` | 2,670 | 3,212 | |
| One volume, depth 128: writes/s and p99.9 | 71,000; 23,101 | 90,000 and 94,000; 5,108 and 7,942 | |

**The gain at 100,000 writes/s depends on the machine:** one of two showed none. On tmpfs, `peak` is still slightly better without any payload. A later series for the shared disk ran on a host that stole time, so the factor 2 is not confirmed.

## A record stands in for a flush

After a write that a node had not logged, a flush always took a round trip, even if that write had been closed long before. Over a link with a round trip of 3 ms, that doubled the median of write plus flush in `peak`.

Both nodes append a record after the close entries that precede it, and the log becomes durable in order. So a write that starts with no other in flight has the effect of a flush, once it has ended on both nodes.
The alternative was to put the secondary's durably closed position into its replies, which needs a field and its bookkeeping on both nodes.

With everything logged, the p99 of write plus flush in `peak` on tmpfs went from 1,061 and 828 to 831 and 744, in whole runs. A flush that directly follows a large write still needs its round trip, and those set the p99. The link of 3 ms was not timed again.

## First writes

A durable write to a hole waits for the file system's journal. Each commit also blocks the timestamp updates of the log and of other images.

| `peak-4k` on new sparse images, private disks, ext4 | p99 | Write and flush | Kernel's cores | Device bytes |
|---|---|---|---|---|
| A durable write to the image | 1,983; and 2,014, 2,124 | 3,340; and 3,013, 2,779 | 1.36 | 2.2 |
| `fallocate`, and then the payload | 983 | 1,388 | 0.90 | 2.7 |
| **A write to the image without a sync, and then the payload** | 1,353, 1,687 | 1,503, 1,815 | 0.92 | 3.1 |

The first figure of the first row belongs to the second row's series. The others belong to the third's, whose host stole time in other runs.
`fallocate` is faster, but reserves nothing in a thin pool below the file system, so a full pool would no longer fail the write. Below 500 writes/s nothing shares a commit, and a first write stays durable in the image.

The allocation becomes durable with the write-back. After a power loss the block may therefore be a hole again. If the disk has filled meanwhile, the payload stays in the log or the checkpoint, as after any failed write-back.

## Checkpoints committed the journal

In 4 s of `peak` on a private disk, ext4 committed its journal 198 times, in bursts at each checkpoint. The state files were allocated but never written, so each delta converted an extent.
A new volume's state files are now written with zeros, up to 8 MiB. **No gain in the p99 was shown:** 957 and 881 before, 962 and 901 after. Space that a sparse volume's state gains later is still only allocated.

## What gained nothing

| Variant | Result |
|---|---|
| Two batches in flight instead of four | Slot p99 on private disks: 446 against 617 for `peak-4k`, and 829 against 844 and 917 against 761 for `peak`. It writes 3 to 5% fewer bytes |
| Write-back after 5 ms | 533 against 617, within the noise |
| 64 AIO slots for a file; no lanes for a deep queue | One volume: 83,000 and 75,000 writes/s, against 90,000 |
| Logging only 4 KiB on private disks | p99 1,187, against 1,240 without payloads and 750 to 1,170 with all |
