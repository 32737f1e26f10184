# A slow copy

Every write waits for the slower copy, so one sick disk slowed all guests until an operator stopped its node (S197, K20). `internal/mirror/lag` decides, and `pair/slow_copy.go` acts.

## Evidence

The primary knows when each write began, and which copy has yet to finish it. At a tick that finds an old operation, it samples those lists. A healthy pair samples nothing, and the write path adds only a sum.

**A ratio of latencies proves nothing.** Under overload the whole queue gathers at the copy that is slower by any margin, so the ratio of two almost equal disks is unbounded. Excluding that one gains nothing, and loses the second copy.
What differs is how fast the queue ages. If the slow copy finishes a part *f* of what the other does, its oldest write ages by 1 - *f* seconds each second. So the rule is an age of 0.75 of the time since the queue began: a factor of four in throughput.

| Trap | Rule |
|---|---|
| Guests with a bounded queue slow down, so the age stops growing | A proof lasts while the queue does |
| A queue that built up slowly has no proof | A probe holds new requests until both queues are empty. The held ones then race. Probes are 10 s to 10 minutes apart |
| A few stuck writes that many others pass | The queue must hold what the pair writes in half a second |
| Reads load only the primary | It is not judged while it reads twice as much as it writes |
| A paused or starved process finds old writes whose completions wait unread | Samples around a late tick are dropped |
| One pause | It is a hang only with 8 waiting writes, and if that disk's own meter shows no progress |
| With the payload path, the copy whose log has filled is far slower than one that is about to fill | The other disk's oldest operation counts as its delay, and a copy that had a long queue is no reference for 30 s |
| A resync loads its target | Only a node that was excluded as slow is judged then |

The payload path's rule came from `TestEquallySlowDisksAreNotExcluded`, whose disks take 35 and 50 ms per operation. It failed in most seeds when that path arrived.

## No endless exchange

- A slow node's attempt to rejoin delays the guests for seconds, so the time between two doubles from 1 to 16 minutes.
- While a node awaits its role, slowness excludes neither node. That wait doubles with each fault, up to a day.

## Limits

- A disk up to about four times slower is named, but stays.
- A stalled link is found only after `disk_timeout`, since late replies cannot show that the peer's disk is idle.
- The thresholds were tuned only in the simulator.

## Open: T15 fails

The only run on real devices failed, a minute before the work had to stop:

    SECONDS=4 STORAGE=loop bench/measure.sh bin event slow-b peak --rate 10000

The secondary's loop device got 2,000 IOPS for 10,000 writes a second. Neither node logged an exclusion in about 55 s, and the guests' open-loop p99 reached 44 s. No data was wrong. `slow-a` was never run.
The cause is unknown, since the run recorded no samples. These are the candidates, the most likely first:

1. The congestion windows hold the queue before the mirror, so no started write gets old. The simulator's scenarios have no windows.
2. Log batches need few IOPS, so the payload path hides the slowness from the first growth of the queue, and from a probe.
3. The primary's own backlog reaches 1 s, which disqualifies it as a reference for 30 s.

Next: log each `lag.Sample` during that command. For the first two, compare the disks' own service times and utilization instead of the writes' ages.
The simulator's `limitDisk` passes, and so does a real secondary whose every write takes 2 s.
