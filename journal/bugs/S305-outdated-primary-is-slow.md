# S305: a volume whose image has failed on the primary is slow

**Found by** the campaign's `failing-syncs-primary`, on a busy machine. **State:** fixed, at the second attempt. `TestFailedImageLeavesVolumeAtLeastHalfAsFast`.

## The first attempt

Behind bursts of 5,000 writes, such a volume acknowledged no new write within the campaign's 60 s. No request failed. Each row below is a single run of that wait, beside other tests on one disk.

| Change | The wait |
|---|---|
| None | Over 60 s in two runs of three |
| The timeout restarts while writes progress (72ad0bc7) | Reverted: it made the check weaker |
| A guest's read skips the copy to the failed image | Still over 60 s. The stacks had shown only such copies, so this was the first guess |
| Writes also share their flushes | 22 s |

The skipped copy (3b692024) was then reverted. It made each read of a missed block depend on the link, and so exposed [S306](S306-read-fails-on-flapping-link.md).

**Cause.** Only the secondary's copy counts, so each write was followed by a flush of its own, which is a barrier. The writes therefore ran one at a time. Now one flush serves all writes that have ended while the previous one ran.

**What remains.** Each write still tries the failed image, and each read of a missed block examines both copies, fetches one and tries to store it.

**Measured** on 8966ecab with fio over NBD, 4 KiB at random, both nodes on one disk beside other tests. A file size limit on the primary failed one of two volumes. Each cell has three alternated runs of 1 s, in requests/s, and none had an error.

| Load | Healthy | Outdated primary, every block missed |
|---|---|---|
| Writes, depth 1 | 1,405; 1,318; 1,565 | 500; 599; 689 |
| Writes, depth 32 | 16,328; 13,267; 13,718 | 10,651; 5,653; 5,493 |
| Reads, depth 1 | 2,970; 3,463; 2,899 | 1,284; 1,038; 704 |
| Reads, depth 32 | 56,946; 57,782; 55,074 | 8,270; 4,860; 7,533 |

A role change would avoid that cost, but the peer may have a failed image of another volume.

**Open again.** On 70266fd3, at a load average above 200, the campaign's `failing-syncs-primary` once more got no new write acknowledged within 60 s. The primary logged about 340 failed image operations a second meanwhile, so it was probably working off a queue. That was not traced, and the test is unchanged.

## The trace

One run of the tests on a slow disk then failed this fault twice. It reproduces on a loop device that is limited to 1,000 writes a second.
It is no deadlock. Goroutine dumps of two stuck primaries showed queues at locks that each cover a disk operation:

| Cause | Fix |
|---|---|
| The failed image keeps its payloads. Each write or copy over one took the write-back's lock for a write and a sync of its own. It also waited for the retried pass, which writes all payloads, two at a time, before its sync fails | While a pass is being retried, an outdated replica misses such a change at once |
| Each read of a missed block synced the image, one at a time, and zeroings queued behind those syncs | Callers that wait together share one sync |
| That read also examined both copies, fetched one, and tried to store it, all under the blocks' lock | The peer checks its copy against its own table, and sends it: one round trip. Any doubt goes to table C, as before |
| The shared flush was a barrier, so every write waited for the slowest of those. It also reset the volume's limit of requests in flight to 32 | It waits only until the earlier records are closed, holds up no write, and leaves that limit alone |
| Each write tried the failed image | After 8 failures in a row, changes skip it for 250 ms after each further one. A lack of space does not count, since discards must go on |
| A resync tried every run of a chunk under one lock | It skips the other missed writes after the first failure |

The campaign's guests make a slow volume slower: after 2 s without an answer they open another session, with up to 512 more requests.

In the simulator, 600 mixed requests on disks with 5 ms for a write, and 20 ms for the failed image, take these seconds (three seeds). Two healthy images take 0.65-0.88.

| Failed image | Before | After, with the change to outdated | After, later |
|---|---|---|---|
| Primary's, writes | 7.1-10.2 | 0.59-0.75 | 0.49-0.57 |
| Primary's, syncs | failed the test before it printed a time | 0.64-1.10 | 0.49-0.54 |
| Secondary's, writes | 5.8-6.8 | 0.85-1.07 | 0.66-0.78 |
| Secondary's, syncs | 16.7-25.4 | 1.04-1.36 | 0.64-0.75 |

So the secondary's failed image was as bad, and no test had shown it. The changes were not measured one by one.

**What remains.** If the primary's image also fails reads, each first read of a block that it has not missed is reported and goes through table C. That load took 2.0-2.5 times as long as a healthy one.

**Rejected.** The secondary could close each record before its `Done`, and save the shared flush. The primary's log might then lack the record, so the secondary would need dirty marks of its own.

## Real processes

Both nodes shared a loop device with a limit of writes a second, at a load average of 240-370. Each fault had a burst, and spared the log.

| Load and limit | Before | After |
|---|---|---|
| That of the race test, with the race detector; 500 | 3 of 5 faults exceeded the 60 s. The others waited 27 and 38 s | 10 of 10 passed. The wait was 7-15 s, and once 33 s. The longest other step took 41 s |
| That of the campaign; 1,000 | Over 60 s, in one run | 34 s. The burst drained at about 145 writes a second for each volume, as without a fault |

A first comparison gave four pairs one limit of 1,000, and the fix seemed to fail. The histories showed that healthy pairs could not keep up either: a write takes 3.3 operations of that disk, for both nodes together.

**Second reader,** a model that wrote none of this: the closing is confirmed, from this file and the unchanged limits of the campaign. The throttled runs were not repeated.
