# Fixed shards: a first attempt, which measured slower

## Problem

A 4 KiB write costs about 135 µs of CPU on both nodes together, most of it polling, and the target is half of QEMU quorum's p99 on half its CPU.
A prototype without bookkeeping reached that with one thread and one connection per node.

## What was built

Commit a826d8a has the variant, and the next commit removes it. The simulator passes on it. Its unit and end-to-end tests passed before its last rebase.

- Eight shards, each with a fixed set of volumes, one AIO context and one replication connection. Frames carry a volume ID, and a turn ends with one send.
- Each worker thread has its own epoll instance. All shards start on one worker. A worker sheds whole shards above a load of 0.75 cores,
  and returns them below 0.6. No loop moves per event, and the watchdog is gone.
- The control loop has its own thread.
- A busy primary polls, and the secondary sleeps. `TUNE_` variables select the other policies.
- In the second run, verify's reads and digests also left the shard's thread.

## Measurements

40 volumes on tmpfs, defaults, 32 vCPUs. **Each cell is one run of 5 s**, so only large differences count. Latencies are p50 / p99 / p99.9 in µs,
and cores are primary + secondary. These are the rounds in which the host was quiet; in the others, every system's p99 reached milliseconds.

| System | `peak-4k` | Cores | `peak` | Cores |
|---|---|---|---|---|
| QEMU quorum | 208 / 492 / 690 | 1.76 + 1.10 | 257 / 858 / 1,438 | 2.64 + 1.53 |
| 2fc8806 | 58 / 204 / 306 | 2.01 + 1.03 | 92 / 552 / 2,404 | 2.56 + 2.00 |
| Shards, the secondary sleeps | 118 / 790 / 2,425 | 1.75 + 0.65 | 213 / 4,131 / 14,172 | 2.04 + 0.98 |
| and it wakes on its own CPU (`TUNE_PIN=1`) | 106 / 449 / 3,250 | 1.19 + 0.67 | 187 / 1,478 / 4,923 | 2.24 + 1.14 |
| and one shard (`TUNE_SHARDS=1`) | 124 / 575 / 2,771 | 1.04 + 0.55 | 686 / 29,917 / 43,778 | 1.05 + 0.74 |
| and splits at 0.5 cores | 119 / 554 / 2,136 | 2.01 + 0.79 | 187 / 1,241 / 2,882 | 3.36 + 1.15 |
| Shards, both poll (`TUNE_POLL=1`) | 65 / 415 / 1,661 | 1.07 + 1.03 | 132 / 1,087 / 3,916 | 2.07 + 1.77 |

The shard rows include the write log, and 2fc8806 does not. A second run, on a busy host, compared them with the log on both sides, both nodes polling, and verify off the shard:
`peak` had a p99 of 1,228 and 1,482 µs against 831 and 622, on about the same cores. `peak-4k` was too disturbed to show whether moving verify helps.

## Why it lost

- **One thread is too busy.** A write takes the primary's thread about 30 µs, which is 60% of a core at 20,000 writes/s, so any long turn leaves a queue
  that drains slowly. In a profile of the primary, `sendmsg` is 18%, the guest's eventfd 6%, the tmpfs write 6%, TLS reads 6%, verify 7% and the log's bookkeeping with
  the checksum table 3.5%. The prototype's thread is about half as busy.
- **Long turns.** On a slower VM, about 45 turns a second of verify and 130 sends a second took over 100 µs. The sends probably woke the sleeping secondary on the sender's CPU.
- **A sleeping secondary adds about 50 µs** to the median on these VMs, which is a quarter of the whole p99 target.
- **Large writes block their shard.** Two workers that share all loops serve the next small write elsewhere. Two fixed workers cannot.

It also has two faults. With verify off, `peak` collapsed to a p99 of 0.6 to 1.4 s in both runs, probably because the balancer left a worker saturated.
And `io_submit` blocks on a frozen file system, which stops every shard of that worker.

## Decision

The present scheduler stays, because p99 comes before CPU. The wrong guess was that fewer threads and connections would make a write cheap enough.
The order must be the reverse: first halve a write's cost on the loop, and then use one thread.
