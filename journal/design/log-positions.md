# Publishing log positions

**Problem.** A sole node's flush waits until the witness holds its log position. With many degraded pairs, those publications must not delay failovers and lease renewals.

## Design

- **The fence is the record's etcd revision,** with the incarnation ID. The record's value would add about 400 bytes to each publication, so a renewal no longer writes the record.
- **The position has its own key.** In the lease, each publication would make the next renewal's comparison fail. Its value sorts like the position, so a late publication lowers nothing, and a call can be repeated at another member.
- **No check of the incarnation among the members,** which takes a further round trip. The lease already covers a restored witness.
- **Each member has one Raft entry in flight,** with up to 32 publications, at most one from each pair, and at most 5,000 each second. That rate bounds the history to about 400 MiB.

Rejected on paper: positions only in the members' memory. They need no disk, but a restart of the witness would lose them, and `fleet confirm-witness` would then admit a restored node.

## Measurements

```sh
GOMAXPROCS=3 go run ./test/witnessload -twindisk bin/twindisk -pairs 40 -duration 6s -degraded N
```

Each degraded pair publishes without a pause, which is the worst case. Beside them, 40 pairs fail over once a second. Three members and all clients shared a 32-core VM and its disk
**with other work, at a load average of 50 to 120.** So the times are upper bounds, and only neighboring runs compare. The two designs alternated, three times each. The cells are p50/p99 in ms.

| Degraded pairs | Design | Publications | Failovers | Renewals |
|---|---|---|---|---|
| 1 | One entry each | 5.3/42, 5.0/12, 5.0/8.8 | 18/81, 9.9/20, 10/16 | 10/13, 13/16, 12/13 |
| 1 | Batches | 6.2/29, 3.3/8.6, 2.9/6.6 | 14/61, 10/22, 8.5/14 | 27/27, 9.8/13, 8.9/8.9 |
| 40 | One entry each | 19/70, 9.6/25, 13/36 | 47/125, 23/62, 31/72 | 44/116, 22/55, 29/74 |
| 40 | Batches | 21/70, 8.6/22, 13/32 | 33/87, 12/26, 18/40 | 29/96, 13/27, 21/40 |
| 400 | One entry each | 77/231, 60/190, 53/164 | 188/429, 140/290, 122/247 | 170/440, 127/320, 115/267 |
| 400 | Batches | 84/245, 32/90, 48/139 | 52/242, 14/68, 36/135 | 59/265, 16/80, 33/140 |

One entry for each publication is commit d695930c. Batches make the median failover 3 to 10 times faster beside 400 pairs, and its p99 2 to 4 times. It is still 1.4 to 4 times that beside one pair,
so the isolation is not complete: the members and the one client process were short of CPU. In 170 s with 400 pairs, 1.2 million publications gave a database of 176 MiB, no error, and a slowest failover of 250 ms.

| Other attempts, mostly one run each | Publications | Failovers | Verdict |
|---|---|---|---|
| 400 pairs, one entry each | 38/109 | 83/162 | The reference for the next four rows |
| Batches of 128 (commit 9bd4bf5a) | 39/126 | 54/167 | A swap waits for three large entries |
| Batches of 32 | 45/142 | 29/129 | Chosen |
| Batches of 128, then a pause of 0.2 ms for each publication | 45/163 | 44/167 | |
| Batches of 32, and that pause | 49/122 | 14/90 | Became the rate limit, which costs nothing below the limit |
| After a full batch, a pause as long as its commit | 144/309 | 53/255 | Against 69/170 and 47/181 without it. Another run timed out, at a load average of 220 |
| Clients move to the leader, one pair | 6.2, 4.6, 5.5 (p50) | | Against 9.1, 4.4, 9.4. Within the noise, and it puts every pair on one member. It should save a round trip between distant members |
| The database commits every second instead of every 100 ms, one pair | 8.5/29, 8.7/39 | | No gain |
| Two entries in flight at the leader, 40 pairs | 11/42 | 23/56 | Against 14/49 and 24/73. Not repeated |

In a profile of all members at 400 pairs, applying entries took 30% of the CPU time, and gRPC's transport and handlers 33%. A stream for each node might halve the latter, and was not tried.

**A bug that the load found.** A batch runs as `root`, and etcd rejects it if a pair registers while it is queued. Three such rejections failed a publication, so the member now repeats the entry.

**Not measured:** an idle machine, members on separate hosts, and the stall of an election.
