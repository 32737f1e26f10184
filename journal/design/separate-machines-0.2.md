# Results of release 0.2 on separate machines

[separate-machines.md](separate-machines.md) has the individual runs, and what they exposed.

All figures come from AMD EPYC virtual machines whose traffic goes through tunnels. The tunnels use the machines' cores and
drop packets under load: between two machines, the idle round trip was 0.9 to 4.7 ms, and one TCP stream carried 38 to 226 MB/s.
Their 60 kB packets make TCP back off for seconds on a [saturated link](separate-machines.md). Processor speeds differ too. Expect lower latencies on a real network. Nodes had default settings, and 8 cores and 32 GiB unless stated.

A *power loss* kills a machine's processes without closing their connections, and drops its unsynced buffered writes. It keeps
completed direct writes and tears no block; the [one-machine campaign](../../test/README.md#the-campaign) simulates those two.

## Fault campaign

Twelve pairs, each on its own two machines, shared a three-member witness. Each pair's [independent checker](../../test/campaign/README.md#across-machines) ran on a
third machine, over NBD. It used 128 MiB, and added a burst of 10,000 writes every 5 s. Each pair's faults were drawn at random,
independently of the others'. Achieved rates are averages over the faults of the second table, outages included.
Volumes were sparse and of 10 GiB, except in four pairs that had 512 MiB of thick, named images.

| Pairs | Cores | Volumes | Writes of up to 256 KiB | Offered writes/s | Achieved | Replicated bytes on [lanes](large-writes.md) |
|---|---|---|---|---|---|---|
| 8 | 8 | 8 | 0.3% | 20,000 | 9,300 to 15,100 | under 1% |
| 2 | 8; 4 | 2; 1 | 0.3% | 20,000 | 6,800; 4,700 | 9%; 9% |
| 2 | 8; 4 | 2; 1 | 10% | 4,000 | 4,100; 3,000 | 42%; 48% |

**634 random faults and the witness faults below caused no violation** in 20 minutes, 155 million acknowledged writes and 41 million
checked reads (commit 6e5bf5b). Nodes lost power 118 times. The 102 images of nodes that were in sync then held every flushed write, in epoch order.
At the end, the images of all pairs were identical, and every divergence report was a repaired `unclean-restart`. No node exceeded 391 MiB resident.
This campaign damages no block. The [journal](separate-machines.md) has the seeds and the earlier runs.

The table has the 507 faults that struck while the witness was healthy. No resync ran for more than 14 s, but consecutive faults kept one pair out of sync for 43 s.
A stall is the longest time
in which a volume acknowledged no write, from one fault to the next. Unless a row says otherwise, a fault lasted up to 8 s.

| Fault | Count | Median stall (s) | Worst stall (s) |
|---|---|---|---|
| Power loss of the primary | 8 | 3.1 | 3.4 |
| Power loss of the secondary | 20 | 0.6 | 0.9 |
| Power loss of both, restarted after 1 to 3 s | 32 | 2.9 | 5.0 |
| SIGKILL or SIGTERM of the primary | 53 | 3.1 | 8.0 |
| SIGKILL or SIGTERM of the secondary | 61 | 0.1 | 0.5 |
| SIGKILL of both, restarted after 0 to 6 s | 38 | 5.4 | 8.4 |
| SIGSTOP of the primary | 42 | 3.1 | 4.1 |
| SIGSTOP of the secondary | 34 | 0.6 | 0.7 |
| Link cut, in one or both directions | 8 | 0.6 | 0.6 |
| Primary cut from peer and witness, in one or both directions | 6 | 3.2 | 3.3 |
| Secondary cut likewise | 2 | 0.5 | 0.6 |
| Link and witness cut for 4 to 8 s | 4 | 7.9 | 8.4 |
| Link and witness cut for 18 s | 2 | 18.2 | 18.4 |
| 5 to 20% loss and 10% reordering of one node's packets | 4 | 0.9 | 1.7 |
| Delay of 138 to 296 ms on one node's packets | 4 | 0.4 | 0.6 |
| One disk at 50 or 100 IOPS | 4 | 0.2 | 2.9 |
| Primary's disk full | 20 | 1.9 | 2.0 |
| Secondary's disk full | 27 | 0.9 | 0.9 |
| Clock jump of a day, and back | 50 | 0.1 | 0.5 |
| Primary killed, and its disk emptied | 13 | 3.1 | 4.0 |
| Secondary killed, and its disk emptied | 21 | 0.2 | 0.5 |
| One node killed, and again during its resync | 32 | 1.7 | 3.3 |
| One disk emptied, and full during its resync | 18 | 1.3 | 3.2 |
| Power loss or link cut within seconds after a killed node restarts | 4 | 0.6 | 3.9 |

The two stalls of 6 s or more after a single node's failure began while the pair was recovering from an earlier fault, when the secondary
cannot take over. Without peer and witness, a primary holds writes by design. A disk that is slow, but makes progress within
`disk_timeout`, slows its guests and causes no failover.

### Witness faults

During the other 127 faults, one member and then all members lost power. The witness was also [restored](../../docs/reference/witness.md#incarnations) twice, from backups
that were 33 and 23 s old, and emptied twice. The worst stall was 8.1 s. Three more restores then hit all 12 pairs, each time after one node
had been excluded without learning of it. That node never served, and all pairs were in sync within 9 s after the fault's end.

| Backup's age at the exclusion | Excluded node | Other node, at the restore | Worst stall (s) |
|---|---|---|---|
| 21 s | Cut off, and then reaches only the witness | Serves alone, cut from the witness | 3.2 |
| 21 s | Loses power, and restarts first | Has lost power, and is down for 17 s | 18.2 |
| 4 s | Cut off, and then reaches only the witness | Serves alone, and reaches the witness | 0.6 |

In the last row, the excluded node was the secondary in every pair.

## A fleet of 402 pairs

One witness of three 4-core members served 402 pairs with 40 sparse volumes of 100 GB each (commit 5340cd4). 400 pairs shared 32
machines, 25 nodes on each, and ran `peak-4k` at 110 writes/s. Two pairs had machines of their own, and were offered the full
20,000 writes/s. Guests ran on 22 other machines, over NBD. They read back all that they wrote after a failover and at the end.

| Event | Result |
|---|---|
| Power loss of 6 machines with 54 primaries, both fast pairs among them, and 48 secondaries | All 54 survivors served within 3.3 s. No I/O error, no lost write, and no change of term in the other 300 pairs. |
| Longest guest stall in each of those 54 pairs | 3.1 to 3.9 s in 53 pairs. In one fast pair, one volume stalled for 7.2 s, and the other 39 for at most 4.3 s. |
| Those machines return after 16 s | All 102 pairs were in sync within 8 s. |
| Power loss of the witness's leader, and then of all members for 40 s | No change of term and no error. In every second, the 400 pairs averaged 108 to 111 writes/s, and the slowest wrote 70 or more. |
| The witness returns | `fleet status` showed all pairs healthy after 4.2 s. Each member used about 1.5 cores for 2 s, and then 0.2 to 0.4. |
| `fleet status` | 0.07 to 0.12 s, also with 102 pairs degraded |
| 52 simultaneous switchovers | All succeeded. |
| 800 nodes start on a new witness | All pairs were healthy within 30 s. |
| An idle node with 40 volumes | 1.3% of a core (machines' means: 0.5 to 2.8%), and 35 MiB resident, or 45 MiB after load |
| A witness member | 150 to 170 MiB resident |

A node takes 112 of `fs.aio-max-nr`. In the 100 s of the witness test, 15 of the 400 pairs had a volume that stalled for 0.5 to 2.1 s. The run
with the power loss had stalls of up to 1.7 s in pairs that did not fail over. In the witness test one fast pair reached only 10,400 writes/s, and the other had a volume that stalled for 8 s.

## Scaling and latency

Each node had its own machine and virtual disk. The guest ran beside the primary, over vhost-user: `peak-4k` on 1 GiB, with verify at
55 MB/s. Runs of 10 s with 1, 4 and 16 pairs alternated, three times (commit 8402776, with the journal's heartbeat change).
Cells give the median and the range.

| Pairs | Total writes/s | Runs above 19,500 writes/s | First pair's p99 (ms) | All pairs' p99 (ms) |
|---|---|---|---|---|
| 1 | 20,046 | 3 of 3 | 9.7 (9.4 to 20) | 9.7 (9.4 to 20) |
| 4 | 67,984 (67,509 to 74,914) | 6 of 12 | 9.7 (8.5 to 12) | 855 (8.5 to 8,242) |
| 16 | 301,737 (298,360 to 310,006) | 34 of 48 | 14 (11 to 19) | 150 (10 to 8,292) |

Sixteen pairs gave 15.1 times the throughput of one. The p99 over all pairs is not flat: the load needs 82 MB/s, and one raw TCP stream
carried at most 83 MB/s on 11 of the 16 links. On the five faster links, 14 of 15 runs with 16 pairs kept the rate, with a p99 of 62 ms (11 to 506).
A primary used 2 cores.

One pair alone ran `peak-4k` for 7 s at a time, on a link where one stream carried 67 MB/s (commit 0b53b4c, with the host's BBR). At 20,000 writes/s the load
needs 82 MB/s. Cells are the median and the range, in ms.

| Measure | Runs | p50 | p99 |
|---|---|---|---|
| Direct 4 KiB overwrite, idle, on the slower disk | 1 | 0.07 | 0.25 |
| At 10,000 writes/s: TCP round trip of 4 KiB, idle | 3 | 1.4 (1.4 to 1.6) | 2.9 (2.9 to 3.4) |
| The same on a second connection, during the load | 3 | 1.5 (1.4 to 1.6) | 4.4 (4.3 to 5.2) |
| Replicated write | 3 | 2.1 (1.9 to 2.1) | 7.2 (6.0 to 9.0) |
| Ratio to the round trip plus the disk write: idle; during the load | | 1.4; 1.3 | 2.3; 1.6 |
| At 20,000 writes/s: round trip, idle | 3 | 1.5 (1.5 to 1.8) | 3.1 (2.6 to 4.4) |
| The same during the load | 3 | 2.2 (1.9 to 3.0) | 6.3 (5.7 to 8.7) |
| Replicated write | 3 | 3.3 (2.9 to 4.3) | 11 (10 to 16) |
| Ratio: idle; during the load | | 2.1; 1.5 | 3.3; 1.7 |

The rows for 20,000 writes/s are the better three of six runs. In the other three the guests queued, and the p99 was 0.5 to 2.1 s.

### Against release 0.1.0

Ten pairs ran `peak-4k` at the same time, with the guest and verify as above. Each alternated 0.1.0 (14ccbf7) and 0.2.0 (c75adf7) seven times, in runs of 7 s.
Cells are the median and the range of 70 runs, in ms.

| Writes/s | Release | p50 | p99 | Runs that kept the rate |
|---|---|---|---|---|
| 5,000 | 0.1.0 | 4.0 (2.1 to 376) | 13 (5.8 to 1,757) | 69 |
| 5,000 | 0.2.0 | 3.6 (1.9 to 29) | 19 (4.6 to 512) | 70 |
| 20,000 | 0.1.0 | 14 (3.5 to 5,256) | 739 (15 to 7,613) | 38 |
| 20,000 | 0.2.0 | 25 (3.0 to 4,192) | 638 (11 to 6,971) | 45 |

Neither release is measurably faster here. At 5,000 writes/s, 0.2.0 had the higher p99 in 39 of 70 adjacent runs, by a median factor of 1.18 (95% interval: 0.95 to 1.27).
At 20,000 it was 33 of 70, and 0.97 (0.90 to 1.37); that load overloads most of these pairs.

## Summary, with the outages of a later build

Four pairs and a witness of three members went through these outages under load. Two pairs had 40 volumes, and two had 8. Between the outages they reached
about 20,000, 11,000, 13,000 and 6,000 writes/s. Each pair returned to in-sync without an operator. In 19 million acknowledged writes the checker found no
violation and no unreadable block, and a last verify found no difference.

| Outage | Result |
|---|---|
| Both nodes and the whole witness lose power, three times | Guests were served 11 s after the boot, of which 10 s are the wait for earlier leases. The pairs were in sync after at most 17 s. They reported 2 to 281 blocks each, all repaired, under a cause that has since been removed. The [runbook](../../docs/runbooks/no-node-serves.md#power-outage) names today's causes |
| The primary's, the secondary's or both daemons restart | No report. Guests stalled for at most 3.1 s, or 6.7 s on the pair whose checker was overloaded |
| A node that serves alone loses power, with or without the witness | No report and no lost write. It served again 10 to 11 s after the boot. That was before 0.3.0: if the whole witness has restarted too, it now [waits for its peer](../../docs/reference/guarantees.md#when-twindisk-waits) |

**The next figures are of release 0.2, which had no write log, witness lease or shards.** The [journal](separate-machines-0.2.md) has the full tables.

| Test | Result |
|---|---|
| 634 random faults on 12 pairs, with 155 million acknowledged writes | No violation of a promise |
| Stall when the primary loses power | 3.1 s in the median, and at most 3.4 s |
| Stall when the secondary loses power | 0.6 s in the median, and at most 0.9 s |
| 54 of 402 primaries lose power at once | All secondaries served within 3.3 s, with no I/O error or lost write. One volume stalled for 7.2 s |
| The whole witness of 402 pairs is down for 40 s | No error, and no change of roles |
| Memory | A node [starts with about 100 MiB](../../docs/reference/configuration.md#memory) of heap. One in the campaign had at most 391 MiB resident, and a witness member 150 to 170 MiB |
| 16 pairs, each offered 20,000 writes/s | 302,000 writes/s in all, or 15.1 times one pair's rate. The load saturated 11 of the 16 links, so the write p99 was 150 ms, against 9.7 ms for one pair |
| One pair at 10,000 writes/s, with a round trip of 1.4 ms | A write p50 of 2.1 ms, and a p99 of 7.2 ms |

On a [saturated link](separate-machines.md#a-saturated-link-excluded-healthy-secondaries), TCP can back off for seconds, and the guests stall with it.
