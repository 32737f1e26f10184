# L68: damage was served as an unlisted write

**Found by** a model that tested the manual's limits.

**How it showed.** After an outage of both nodes, a long-flushed block that was damaged on both was served, and reported as `unverified`.

**Cause.** A write could reach the image up to 10 ms before its record was durable. So any content in a marked region could be a write, and had to stand.

**Fix.** Each node commits a write's record to its log's first file before it changes its image. Content that no record explains is then damage, also in a marked region.
That ends K03, K04 and half of K11 too. Marks that an earlier format has left keep their meaning until they are compared (`may_have_unlisted_writes`).

**Cost.** Each mirrored write waits for one more durable 4 KiB write on each node, before that of its data. The two nodes do that in parallel, and concurrent writes of one volume share it.
With one write in flight, the latency grows by one write and sync of the data directory's disk, and the number of writes doubles.
These are the medians of 1,500 sequential 4 KiB writes over NBD, in two runs on an overloaded machine with both nodes on one disk. They show only the order of magnitude.

| Storage | Write, before | After | Write and flush, before | After |
|---|---|---|---|---|
| tmpfs | 55 and 81 µs | 75 and 74 µs | 107 and 112 µs | 134 and 168 µs |
| ext4 on a virtual disk | 161 and 174 µs | 472 and 1,657 µs | 446 and 510 µs | 1,010 and 3,542 µs |

**Options that lost.** A record on only one node costs the same latency, and leaves K04. Clearing marks within seconds helps only idle regions. Failing such reads without a record would fail them after an ordinary outage.

**What stays.** The marks and their comparison. A repair does not wait for its record, since that would slow every resync, and a damaged first log file can still lose one.

**Tests.** `TestRecordIsDurableBeforeImageChanges`, `TestEqualDamageAfterOutageIsNotServed`, `TestDamageOnBothNodesIsNotAcceptedAfterOutageInMarkedRegion`, and the histories under "Torn writes".
The oracle's rule 2 has lost its second case. The tests that wrote to a stopped node's image in place of an unlisted write now expect that to count as damage.
