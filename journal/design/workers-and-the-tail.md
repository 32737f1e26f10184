# Which workers are awake, and the tail of `peak`

## Problem

[A third of `peak`'s p99](time-of-a-write.md) is a queue for workers, and the rest is the time of one large write. The nodes may take 0.4.0's 3.9 cores, of which turns need 2.3.
The p99 had to fall to 0.9 times 0.4.0's, and the goal was half of QEMU's.

## Method

Differences of 3% vanish between two runs, so each variant was a switch that changed every 30 ms within one run. In a *factorial* run, up to 30 switches took random values in each slot.
A robust regression against a running mean then gives each one's effect on the slot's p99, averaged over the others. Its standard error is 0.8% in 40 s on a quiet machine, and 1.5 to 3% on a busy one.
Commit e8a9f520 has the switches, the tracer and the regression. Images are on tmpfs, and the machines are 32-vCPU AMD EPYC (Zen 3) VMs, a fresh one for each series.
*Zen 5* is 10 vCPUs of a busy VM. A Zen 3 series that lost over 0.1 cores to other tenants is called *busy*.

## Result

**The goal is missed, and the required p99 is met only by the median of three runs.** Commit bf142a64 with [fewer payloads](when-to-log.md), the systems in turn on one machine. Runs last 7 s for T2, and 3 to 5 s otherwise. Times are in µs.

| Row | System | p99 | Write and flush | Cores |
|---|---|---|---|---|
| T2 | twindisk | 554; 536; 434 | 931; 884; 660 | 4.08; 3.99; 3.76 |
| | 0.4.0 | 608; 669; 393 | 951; 1,090; 568 | 4.04; 4.07; 3.91 |
| | QEMU | 819; 810; 777 | 1,363; 1,359; 1,329 | 4.04; 4.02; 3.85 |
| | Medians against 0.4.0 (required) | 0.88 (0.9) | **0.93** (0.8) | 0.99 (1) |
| | Against QEMU (goal) | **0.66** (0.5) | **0.65** (0.5) | **0.99** (0.7) |
| T1 | twindisk | 282; 251; 238 | 361; 306; 279 | 2.08; 2.03; 2.00 |
| | 0.4.0 | 428; 379; 434 | 814; 669; 789 | 2.02; 2.01; 2.00 |
| T5 | twindisk | 796; 698; 706 | 819; 839; 1,314 | **0.74; 0.70; 0.64** |
| | 0.4.0 | 803; 813; 677 | 1,210; 1,071; 1,122 | 0.58; 0.56; 0.49 |
| T3-private-peak: ace7bec9; bf142a64 | twindisk | 754; 778 | 1,164; 1,149 | 4.26; 3.97 |
| | 0.4.0 | 942; 1,435 | 1,451; 2,109 | 4.24; 4.11 |
| T4-peak, ace7bec9 | twindisk; 0.4.0 | 484; 638 | 806; 1,023 | 3.90; 3.97 |
| T7-40 | twindisk; 0.4.0 | 966; 1,215 | 1,359; 1,445 | The primary's: 4.29; 4.33 |

Run by run, T2's p99 is 0.91, 0.80 and 1.10 times 0.4.0's. Two runs of ace7bec9 on another machine had 0.97 and 0.89. `saturate` on tmpfs reached 456,000 writes/s against 525,000, in one run.
The p99 of `peak`'s reads is 0.92 to 1.24 times 0.4.0's.

**T5 takes 1.25 times 0.4.0's cores.** Without any spin after a dense period it still took 0.72 against 0.56. On Zen 5 a write there has 11 + 9 turns with cold caches, against 6 + 5 at `peak`, so the cause is probably the log and the write-back.

## Each change by itself

| Change | p99 of `peak`, % | Cores | Other effects |
|---|---|---|---|
| A bulk turn beside a queue of two wakes a worker, up to a third on both nodes | -5 on the secondary, -1 on the primary | +0.09 | |
| A third worker sleeps as soon as it has no work | +1 | -0.04; on Zen 5 -0.19 | |
| The first worker spins for 1 ms after a bulk turn | -2; on Zen 5 -4 | +0.01; +0.04 | Private disks, with that spin after any turn: -3 |
| The second one for 200 µs instead of 300 | About +2 | About -0.05 | Interpolated: against 250 µs, 100 gives +2 and -0.07, and 400 gives -2 and +0.07 |
| Long spins need a sustained load | | | T5: 0.72 cores against 0.82, and a slot p99 of 511 against 506 |
| Bulk loops have a slack of 100 µs instead of 50 | 0 | 0 | Write and flush -4, on the primary |
| Workers with a queue poll every 30 µs instead of 10 | 0 to -3 | 0 | |
| A close frame only after 10 ms without a request | -1 | -0.02 | |
| The secondary sleeps after 80 µs instead of 100 | | | T1: -0.03 cores, and a slot p99 of 245 against 243 |
| No loop waits for its previous worker | 0 | 0 | At 100,000 writes/s: 586 against 672 |
| No prefetching of a volume's state | 0 | 0 | T1: 233 against 243. At 100,000 writes/s: 653 against 672. Private disks: +3. It deletes about 390 lines |
| A mutex for each loop's input | Not measured | | `BenchmarkTurn` on Zen 5, five workers: 5.2 and 5.4 µs against 6.5 and 7.9. One worker: 0.7 against 0.5 |
| At most eight workers for small turns | Not measured | | In overload, 8 workers reached the 220,000 writes/s of 13 |

## What stands in the way

| `peak`, alternating slots | p50 | p99 | Median of 256 KiB | Cores |
|---|---|---|---|---|
| The default | 197 | 616 | 472 | 4.4 |
| Three spinning workers on each node | 160 | 473 | 385 | 6.1 |
| The load limit of `polling = "lowest-latency"` | 159 | 438 | 387 | 7.8 |

- **Half of QEMU's p99 needs about six cores.** These ratios, 0.77 and 0.71, would take the default's 0.66 to 0.51 and 0.47. That is inferred, since QEMU was not in this run.
- **A sleeping worker is no substitute.** In a VM its wake-up takes the waker 17 to 21 µs, and it runs about 50 µs later. The burst for which it is needed lasts 500.
- **With any number of workers, a 256 KiB write takes 340 µs,** against a limit of 128. AES-GCM takes 33 for each half on each node, and the socket calls 88 for both nodes, against 30 with hot caches.
- **No function is worth rewriting.** In the primary's turns, copies take 10%, the cipher 8%, and no other function over 6%.

## What lost

**The wrong guess was that small turns are slow because their state moves between CPUs.** So one worker got all of them, and the others only lanes and large copies:

| `peak`, alternating slots | p50 | p99 | Cores |
|---|---|---|---|
| Any worker takes any turn | 180 | 551 | 3.86 |
| One worker takes the small turns, and another helps after 100 µs | 289 | 792 | 3.89 |
| And the others do large reads and writes of tmpfs | 277 | 775 | 4.12 |
| The same with three spinning workers on each node | 231 | 614 | 6.07 |
| Three spinning workers, and any takes any turn | 148 | 429 | 6.07 |

The turns became no shorter: a new request took 12.8 µs against 9.2, and a reply 5.8 against 5.2. Forty volumes and 400 MB/s empty one CPU's caches as well as two.

| Switch | p99, % | Note |
|---|---|---|
| A turn's posts wait for its end, and share one hold of the mutex: primary; secondary | +2; -1 | The nearest to running a write to completion. It also lets a blocked turn stop other loops |
| Only lanes count as bulk loops, busy | +1 | |
| A large write's first block follows its header, so that the rest needs one TCP packet fewer | 0 | |
| A lane wakes the next worker after its first send, and not before | +2 | |
| Chunks of 64 KiB, on Zen 5; with four spinning workers on each node | +9; -1 | The median of 128 KiB falls from 288 to 249 with the latter |
| The secondary's lanes yield after 48 KiB, on Zen 5 | +3 | |
| Lanes from 32 KiB; from 128 KiB, both busy | +2; +6 | |
| Large reads and writes of tmpfs leave the volume's loop, on Zen 5: primary; secondary | +3; 0 | 0.09 and 0.06 cores |
| The link sends at once; the log writes at once, on the primary, busy | +1; +5 | |
| The primary's log waits 250 µs for a busy node | -2 | The log would have to know its node's role |
| A fourth worker for bulk turns | +1 | It wakes too late |
| No third worker, busy | +14 | It saves 0.15 cores |
| A flush's frames and its batch go first | 0 | Write and flush -2 to -3 |
| CUBIC in place of BBR | -2 to -3 | It is the host's choice, and [worse on a lossy link](lossy-link.md) |
| The group's changing fields in two cache lines | | Nothing in `BenchmarkTurn` |

Not tried: profile-guided optimization. Go code other than the cipher and copies is a third of the turns' time, so its usual 2 to 7% would be 1 to 2%, for a second build of every package.

## Not established

`neighbor`, `burst` and two CPUs were compared with 0.4.0 only on the busy Zen 5 VM, where both had tails of milliseconds. Quiet guests' p99 in ms, alternately:
`neighbor` 6.4, 9.7, 7.2 and 6.7 against 2.9, 12.9, 6.7 and 10.7; `burst` 7.7, 7.6 and 9.8 against 8.3, 11.2 and 9.8; two CPUs 35 against 45. That excludes only a collapse.
