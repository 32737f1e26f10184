# A slow copy

Every write waits for the slower copy, so one sick disk slowed all guests until an operator stopped its node (S197, K20). `internal/mirror/lag` decides, and `pair/slow_copy.go` acts.

## Evidence

The primary knows when each write began, and which copy has yet to finish it. At a tick that finds an old operation, it samples those lists. A healthy pair samples nothing, and the write path adds only a sum.

**A ratio of latencies proves nothing.** Under overload the whole queue gathers at the copy that is slower by any margin, so the ratio of two almost equal disks is unbounded. Excluding that one gains nothing, and loses the second copy.
So the rules look for a factor of four in *throughput*.

### The first rule missed a disk with few IOPS

If the slow copy finishes a part *f* of what the other does, its oldest write ages by 1 - *f* seconds each second. The first rule wanted an age of 1 s, and of 0.75 of the time since the queue began.
A queue that had built up slowly got a *probe*, which held new requests until both queues were empty, and let them race.

That passed in the simulator, and failed on a loop device with 2,000 IOPS under 10,000 writes/s (S197): the guests waited 10 to 44 s, and no node was excluded.
The samples showed why. The pool's quotas and the congestion windows admit 250 to 750 writes, so the oldest was only 50 to 470 ms old. The rest of the queue was in the guests.

| Option | Verdict |
|---|---|
| The same rule from an age of 100 ms, with repeated probes | A disk with a limit, as in a cloud, finishes a burst of 100 ms at once, so one with 1.5 times the limit wins every race |
| Each disk's utilization, or its service time | Such a disk looks idle at 95% of its limit |
| The pair's earlier throughput | Both disks may have slowed down together, and a pair that starts sick has no history |
| Extra writes to a scratch file | They miss the devices of named images |
| Exclude the node, and take it back if nothing improves | That is a false exclusion |
| **A trial: the other disk executes each of its writes four times** | It emulates a disk that is four times slower, on the same devices and with the same requests. If the queue stays with the suspect, that is slower still |

The repetition has the same bytes and precedes the completion, so it needs no rule in recovery. The trial replaces the probe. The race stays for deep queues, which may drain before a trial has any work.

| Trap | Found by | Rule |
|---|---|---|
| A burst that only drains gives the handicapped disk nothing to do | The queueing model | The evidence starts again whenever the queue has shrunk by a quarter of what has ended |
| A slow disk also pauses, counted as hung, and rejoined after 2 s | The simulator | A hang within 3 s of slow progress counts as slowness |
| A zeroing in flight loads both disks, and is not repeated. A disk with 70% of the other's IOPS was excluded | `bench/overload.sh`, in its 11th round | Zeroings count while they are in flight, and no copy is judged while they cost half as much as the writes |
| The handicapped node's log absorbed the trial as payloads. A disk with half the IOPS was excluded under bursts | The same, in its 13th round | A handicapped node logs no payload |
| A guest saturated a link of 15 to 80 MB/s. Nine of 400 pairs on real machines lost their secondary | A fleet | The secondary counts the writes that wait for its disk. A queue on the link counts only below 4 MB/s |
| A few stuck writes that many others pass | | By Little's law, the mean wait must be a fifth of the longest |
| Reads load only the primary | | It is not judged while it reads twice as much as it writes |
| A paused or starved process finds old writes whose completions wait unread | | Samples around a late tick are dropped |
| One pause | | It is a hang only with 8 waiting writes, and if that disk's own meter shows no progress |
| The copy whose log has filled is far slower than one that is about to fill | `TestEquallySlowDisksAreNotExcluded` | The other disk's oldest operation counts as its delay, and a copy that had a long queue is no reference for 30 s |
| A resync loads its target | | Only a node that was excluded as slow is judged then |

A link's own best rate was rejected as its reference: it needs samples of a healthy pair, and the fleet's links varied fivefold without a fault.
With `tc qdisc add dev lo root tbf rate 200mbit burst 256k latency 50ms` in a network namespace, `saturate --block-size 256KiB --depth 320` excluded the secondary before that fix, and now waits 4.4 s in sync.

## No endless exchange

- A slow node's attempt to rejoin delays the guests for seconds, so the time between two doubles from 1 to 16 minutes.
- While a node awaits its role, slowness excludes neither node. That wait doubles with each fault, up to a day.

## Without a fault

`SEED=3 SECONDS=10 bench/overload.sh equal` ran 175 rounds in 60 minutes on the final rules, beside builds and tests at a load average of 50 to 110, with no exclusion and no role change.
A run before the link's rule had none in 81 rounds, and ended after 27 minutes when a guest's vhost-user handshake timed out, just as the machine became crowded. That was not examined.
In earlier runs, a guest's endless zeroings on 210 IOPS kept verify from its volume for a minute, which was reported as `unverifiable`.

`bench/overload.sh in-turn` gave the disks 150 and 1,500 IOPS in turn, every 20 s, under 400 writes/s. The role moved twice in 24 minutes. The price of that back-off was 10 minutes on a slow disk, in which the guests' open loop fell as far behind.

## Limits

- A disk up to about four times slower is named, but stays.
- A stalled link is found only after `disk_timeout`, since late replies cannot show that the peer's disk is idle.
- So is a link that has lost most of its rate, but moves 4 MB/s.
- A disk whose queue is under 50 ms, or none of whose operations lasts a tick of 100 ms, is not even named. That needs over about 5,000 IOPS.
- A cache that absorbs repeated writes, as in a RAID controller, weakens the handicap. Under a lasting overload, the slower of two such disks may be excluded. No such disk was available.
- A failed trial quarters the pair's throughput for about 0.4 s, at most every 64 s of a lasting overload.
