# The main job on separate machines, up to 400 pairs

## Questions

One machine has a round trip of 20 µs, one disk and one pair's cores. It cannot answer these:

1. Across a network with a round trip of milliseconds and a limited bandwidth, where does a write's time go? Does format 5 have round trips that loopback hides?
2. Do the log, forwarding and role changes keep the promises under power losses, partitions, packet loss and slow disks there?
3. With 400 pairs at load on one witness, which pairs are last in each phase, and why? What happens when 200 of them lose their peer at once, so that each flush waits for the witness?

The machines are AMD EPYC VMs on shared hosts, whose speeds differ by up to two times. Their traffic goes through tunnels, which use their cores.
[Where the time goes](../where-the-time-goes.md) has the table that answers the third question. This file has the other runs, and what they exposed.

## Round trips

Four pairs of 2 to 8 cores a node, a9d18a25 and 0.4.0 in turn: two and three runs of 6 s. An idle round trip took 1.5 to 4.7 ms. The cells are the range of the p50 on the first pair, in ms.

| Load | 0.4.0: write; write plus flush | a9d18a25 |
|---|---|---|
| `peak-4k`, 5,000 writes/s | 3.4 to 3.9; 7.2 to 8.2 | 2.3 to 2.7; 2.5 to 3.0 |
| `peak-4k`, 10,000 | 4.6 to 8.7; 9.4 to 18.7 | 3.5 to 4.0; 4.6 to 5.5 |
| `peak`, 2,000 | 4.1 to 5.4; 8.1 to 10.9 | 3.4 to 5.5; **6.5 to 10.9** |

The other pairs had the same pattern. **Nearly every flush of `peak` paid a round trip,** which had hidden in the CPU time on loopback. Since cb19ba33 a later record stands in for that flush.
On three other pairs, with that commit, write plus flush took 1.2 to 1.4 times a write, in 27 runs.

A role change under 5,000 writes/s stalled guests for 149 to 219 ms. Forwarded writes then had 2.0 to 4.9 times the local p50. They need two round trips.

## Faults

Those four pairs ran the campaign's checker for 7 minutes on a9d18a25, over NBD: 3,000 writes/s, bursts of 10,000, and seeds 90700 to 90703. Each fault struck all pairs at once.
**The judge found no violation in 4.8 million acknowledged writes and 2.6 million checked reads.** The final images were equal, and no pair needed an operator. No image of a crashed node was judged.

| Fault | Longest stall of a volume, s |
|---|---|
| Role change, three times; with 2% loss and 5% reordering | 0.1 to 0.7; 0.2 to 1.2 |
| Power loss of the primary, twice; primary cut from peer and witness | 3.1 to 3.5; 3.2 to 3.4 |
| Link cut | 0.5 to 0.8 |
| Link cut in one direction, then power loss of both for 3 s | 13.8 to 14.5, of which 10 wait for the lease of the previous boot |
| Power loss of all machines for 7 s, on two pairs just after a role change | 18.4 to 18.7, likewise |
| Primary killed; node a paused for 5 s | 2.3 to 2.5; 0.5 to 3.4 |
| Secondary's disk emptied; primary's disk full | Up to 0.6; 0.9 |
| **A disk capped at 200 IOPS for 20 s: the primary's; the secondary's** | **5.0 to 8.8; 2.5 to 3.6. No node was excluded** (S197, since [changed](slow-copy.md)) |

## What 400 pairs exposed

- **Nine healthy secondaries were excluded for a slow link,** eight of them while a prefill saturated links of 15 to 80 MB/s. They stayed out for a minute. A saturated link no longer counts as a fault (050f7fb9). That was not repeated at this size.
- Two more were excluded without an injected fault. The log of one shows 500 ms of silence. Its cause is unknown.
- **A sole node's flush took 62 to 95 ms beside 199 other sole nodes,** against 11 to 26 beside one. See below.
- Registering 400 pairs at once took up to 18 s, because each registration makes etcd reject the requests that are queued. One pair takes 0.5 s.
- `fleet status` took 0.3 s. It prints each warning about free space once for each node that reports it.

### The witness under 200 sole nodes

The first guess was the batch of 32 publications, which a commit across the network would turn into a limit of the rate. It was wrong.
Three members of 8 cores, and `test/witnessload` on a fourth machine with 200 degraded pairs that publish without a pause, one run of 8 s each:

| Batch; entries in flight; limit of the rate | Publications a second | Their p50, p99 in ms | Failovers |
|---|---|---|---|
| 32; 1; 5,000 (kept) | 9,960 | 19.5, 35 | 27, 57 |
| 128; 1; 5,000 | 8,010 | 24.3, 41 | 39, 64 |
| 32; 3; 15,000 | 7,790 | 24.6, 46 | 47, 73 |

Three further runs were lost to a fault of the script. Neither larger nor more batches raise the rate, and the members used under a third of their cores in the fleet.
That points to etcd's one goroutine that applies entries, at about 100 µs for each publication's transaction. It was not profiled here.
A flush waits for the publication in flight and then for its own, and the fleet's members also handle 800 nodes' leases and reports.
Only a design with one key for a whole batch would be faster. It would have to fence each pair outside the transaction, and was not built.

### Stalls of 150 ms

Many pairs' p99 came from stalls of 100 to 200 ms, about once in 20 s. The first guess was BBR, which shrinks its window for 200 ms every 10 s. That was wrong too.
`peak` at 2,000 writes/s on three pairs, three alternated runs of 21 s for each congestion control:

| | BBR | CUBIC | Reno |
|---|---|---|---|
| Runs with a stall of over 80 ms, of 9 | 3 | 4 | 4 |
| p99 on the pair that never stalled, ms | 5.3 to 9.9 | 5.1 to 8.8 | 6.2 to 9.7 |

Probes of both machines' CPUs and disks, and a TCP connection of their own, saw nothing at those moments. The primary counted 21 retransmission timeouts in 40 s with two stalls, and the peer reported 37 of its 80 retransmissions as duplicates.
So the network appears to delay single connections. Repeating a late frame on another connection would hide that; see [the lossy link](lossy-link.md).
