# The node's log

## Problem

[Format 5](format-5.md) puts the record of every write into one log for each node, before the image changes. So the log is on the path of every
write, and recovery trusts it alone. It must take entries from 200 event loops for about a microsecond each, carry payloads without a copy,
and after a crash say exactly whether it has lost anything. `internal/storage/wal` is that log. It knows no volumes: its entries are bytes.

## Appending

| Option | Cost for each entry | Verdict |
|---|---|---|
| Post each entry to the log's loop, as the group log did | A post and a turn on that loop, and the position is known only later | Not built |
| A buffer for each volume, which the log's loop collects | No shared lock, but a second copy, a scan of all volumes, and no order between volumes for an entry that names several | Not built |
| **The volume copies its entry into the open batch, under a spin lock** | One lock. The log's loop runs twice for each batch, and each volume gets one post for each batch | Chosen |

All earlier batches are sealed, so the open batch's offset is known, and `Append` returns it at once. A checkpoint needs nothing more, and lazy
entries need no callback. The appender hashes its payload outside the lock, while that is in its cache. One timer serves all lazy entries.

An offset counts bytes, not batches. The place in the ring, the free space and the test for an earlier lap then follow by subtraction.
A batch that reaches the end of the ring is two writes. Padding to the end, as in the prototype, leaves old payloads in the skipped part,
and gives the reader two places to look for the next batch.

## Measurements

`go test -run '^$' -bench . ./internal/storage/wal`, on an otherwise idle VM with 32 vCPUs of an AMD EPYC. Each cell has three runs.

**CPU time** of a record and its lazy close entry, without a disk, with the event loops' posts and spinning (`BenchmarkAppend`, ns). Nothing is allocated.

| Load | `PostBatched` wakes the log | `Post` wakes it |
|---|---|---|
| One volume, so one batch for each entry | 1,013; 1,180; 1,126 | 772; 742; 648 |
| 40 volumes | 2,071; 2,375; 3,182 | 2,256; 2,328; 2,815 |
| 40 volumes, 4 KiB payloads | 1,910; 2,516; 4,264 | 4,572; 4,535; 2,390 |
| 40 volumes, 64 KiB payloads | 2,070; 5,478; 4,448 | 4,761; 2,434; 2,262 |

With 40 volumes the group runs two or three workers, which spin and contend. The wall time for each entry is 0.7 to 2.4 µs, so one log carries at
least four times the target of 100,000 writes/s. The benchmark cannot separate the two ways to wake the log, because no socket is ready in it.
`PostBatched` stays, since under real load it lets the loops with a ready request join the batch. That needs a measurement with the whole product.

**Latency** from a post to the volume's loop until its callback, at 20,000 entries/s at random times (`BenchmarkLatency`).

| Batches in flight | Loop device: median, µs | Virtual disk: median, µs | Virtual disk: p99, ms | Virtual disk: log bytes for each entry |
|---|---|---|---|---|
| 1 | 56; 79; 73 | 232; 248; 255 | About 7.8 | About 1,100 |
| 2 | 53; 59; 54 | 221; 239; 222 | 1.4; 0.6; 0.7 | About 2,000 |
| **4** | 54; 54; 59 | 204; 274; 250 | 0.6; 3.2; 3.4 | 2,986; 2,538; 2,731 |
| 16 | 53; 52; 56 | 213; 270; 232 | 3.1; 4.2; 1.7 | About 3,550 |
| 4, two files | 67; 79; 72 | 339; 337; 316 | | |
| 1, with 4 KiB payloads | 62; 99; 75 | 226; 271; 351 | 15 to 47 | |
| 4, with 4 KiB payloads | 54; 61; 59 | 228; 252; 237 | | |

One batch in flight has the worst tail, and 16 gain nothing over four. Two were as fast as four, with fewer bytes: four write about 3 KB for each record,
or 60 MB/s at this rate. **The p99 is not reliable.** On the loop device it was 3.2 to 6.8 ms in every row, probably because the load generator spun without
yielding its CPU. It yields now, but the runs were not repeated. So the design's four stay, until the whole product is measured with two.

**Reading** a ring of 256 MiB (`BenchmarkOpen`, ms):

| State | Loop device | Virtual disk |
|---|---|---|
| Clean stop | 9; 7; 7 | 9; 8; 9 |
| Crash, nearly empty | 47; 63; 51 | 83; 107; 88 |
| Crash, full of 4 KiB payloads | 79; 83; 86 | 106; 177; 94 |

## A torn end, a gap and a stale batch

Each batch names the end of what was durable when it was submitted. An invalid batch is a gap if any later one, the header or the run directory
declares it durable. Otherwise it is the end, and the up to three valid batches after it were never acknowledged.

- **How far to search for a later batch.** The fifth batch after a damaged one always declares it durable, so a window of 1.3 MiB would do for one
  bad sector, and a batch of the previous lap could end the search. That would save the 40 to 100 ms between the first two rows above. But zeroed
  extents and dropped writes have any length, and the early end then passes a gap as a torn end. The reader searches all free space, except after a clean stop.
  After a crash of the daemon alone it searches 8 MiB: the run directory gets each durable offset before a batch declares it, so it exposes every gap by itself.
- **Stale batches.** A run that starts at a torn end can end exactly where an abandoned batch begins. The previous batch's checksum exposes that. It does not
  expose an abandoned batch *at* the start of a run that has written nothing, which returns when a mirror is readable again. So the header lists the
  last 128 runs with their starts, and is durable before a run's first batch. The chain then only covers a log whose unretired part has more runs.
- **Positions.** The same list answers whether a position is in this log's history, which an offset alone cannot: a restored log grows past it.
  The upper half of a run's ID is fixed at a reset. A position from before the oldest listed run is compared by that half and its offset.
  Calling it unknown would roll back a sole node that has restarted 128 times while its peer was away.
- **A read error at the end** is no proof of a torn batch, so the log counts as damaged, unless a mirror is readable there. A start rewrites unreadable free blocks.
- **Damage to the last batch** looks like a torn end after a power loss. The peer, or on a sole node the second file and the witness, cover that.

## The header

Each file has two copies. All four get every header, one after the other in each file, and the invalid or older copy goes first. Alternating between
two slots would halve the writes, but damage to the newer slot would then bring back a start whose space is reused.
A reset zeroes the headers first: an interrupted erasure of the ring could otherwise make a gap look like the end.

## The second file

The design had a node that becomes sole append its open records and payloads again. That needs ring space at a moment when the ring may be full, and
leaves the closed records since the checkpoint in one file. Instead the log copies its unretired part, in steps of 1 MiB beside the appends, which go to both files
at once. Only then does the header say that it is mirrored, and the reader ignores the second file otherwise. Losing the first file before that is a reported gap.

## Errors

The first version made a write error final, and recovered by a new `Open`. Lazy entries were then lost while the replicas' memory had them, so every replica
would have had to load again. Now a failed log keeps all entries, with copies of their payloads, and `Retry` writes them at the same offsets.
Callbacks get the error only once no batch is in flight, because the disk may still read a payload.

## What the random histories found

`TestRandomHistories` runs appends, checkpoints, mirror changes, erasures and retries on a ring of 256 KiB, and ends each of 12 processes at a random step.
`-seeds N` runs more than the default 60.

| Seeds | Finding | Fix |
|---|---|---|
| Many of the first 150 | An erasure skipped the space of a batch in flight. A power loss then left the old payload there | It waits for those batches |
| 2 of 4,000 | An unreadable block in the free space, left from earlier damage, later lay at the end and made the log damaged | A start zeroes such blocks |
| 1 of 500 | `Retry` resumed a log whose `Close` had begun | It checks again after its header |
| 1 of 6,000 | Those zeros completed a torn batch whose block held zeros, and an interrupted start brought it back | They follow the new run's header |
| 1 of 10,000 | The header of an unfinished checkpoint became readable again during an interrupted start | None: both headers are valid until a start has ended. The test's bound was wrong |

23 fault points in `test/faultpoint/testdata/log.txt` each disable one rule, and a test fails for each.
