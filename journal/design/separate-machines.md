# Tests on separate machines

[docs/fleet.md](../../bench/fleet/README.md) has the method, and [separate-machines-0.2.md](separate-machines-0.2.md) the tables of release 0.2. This file has the runs, and what they exposed.

## Fault campaigns

| Commit | Order | Faults | Images checked after power loss | Violations |
|---|---|---|---|---|
| 2af9b5c | 30 faults, shuffled by hand, about 17 s apart | 239 | 56 | 0 |
| 81da0c4 | 33 drawn at random, 5 to 17 s apart, after two machine replacements | 266 | 105 | 0 |
| 8402776 with the heartbeat change below | 26 faults, shuffled by hand, about 13 s apart | 208 | 64 | 0 |
| [94af880](final-check.md) | Random for each of 8 pairs | 405 | 83 | 0 |
| 769c657, a rehearsal | Random for each of 12 pairs, seed 90400, and one witness restore | 50 | 6 | 0 |
| 8662590 | Seeds 90401 and 90402; guests 90421 to 90432 | 590 | 89 | 0 |
| c75adf7 | Seeds 90411 to 90413, the last with witness faults; guests 90441 to 90452 | 605 | 102 | 0 |
| 826424b | Seeds 90501, 90502, 90504 (witness faults) and 90505; guests 90521 to 90532 | 642 | 99 | 0 |
| 6e5bf5b | Seeds 90503, 90506, 90507 (witness faults) and 90508; guests 90561 to 90572 | 634 | 102 | 0 |

The first three runs injected each fault into eight pairs at once, so only 89 of their instants and kinds are distinct. The later ones draw a schedule for each pair.
The run on c75adf7 followed a fix that the simulator prompted, and the run on 6e5bf5b a revert that the [one-machine campaign](final-check.md) prompted.
No campaign here failed or was discarded.

- **Lanes.** With eight equally busy volumes, none dominates, and lanes carried under 1% of the bytes. Four pairs therefore got one or two volumes. Two of them
  used a checker whose `drawRange` has the thresholds 100 and 150 in place of 3 and 50. Counters from `ss` showed 32 GB on lanes.
- **A stricter check of crash images.** `judge` requires only the writes that were flushed before a power loss's time minus `--tolerance`. Its default of 2 s is nearly
  a checkpoint interval. Each machine now stores its time every 20 ms, and the runs from 769c657 on used 300 ms.
- **That check can fail.** In the rehearsal, all six images were rejected when judged against a time 10 s too late.
- On c75adf7 the checker saw 7 rollbacks of unflushed writes, each across a power loss of both nodes, which the promises allow. 27 random faults struck a pair that was not in sync.
  Seven more were drawn but skipped, because no node had the required role or state.
- With a stale backup, all 12 excluded nodes reported `the witness has lost data`, in both scenarios. The window that [remains](../../docs/reference/witness.md#incarnations), a fresh backup and no
  survivor at the witness, was not injected.
- A primary that was killed within seconds of a restore stalled its guests for up to 7.3 s instead of 3.1.
- The hypervisor keeps completed direct writes, so these runs say little about the syncs of image data. The simulated power loss on one machine covers them.
- Not repeated on c75adf7: machine replacement, the fleet of 402 pairs, scaling and the saturated link.

The simulated power loss leaves the kernel running, so a node would take it for a process crash and trust the page cache.
`node.sh change-boot-id` mounts a new boot ID first, as a real reboot gives.

### The runs for 0.2.1

The runs on 826424b and 6e5bf5b used the same machines, each once, with the checker of its own commit. They acknowledged 133 and 155 million writes, and each had 118 power losses of nodes.
Seeds 90505 and 90508 are short schedules of local faults, added before judging so that the count would exceed 605 despite skipped faults.

- **What changed.** `--large-percent 10` replaced the edited checker, and lanes carried 42 GB on 6e5bf5b. Four pairs got thick, named images, whose start-up check is new.
  No image was restored here. The witness was emptied twice, 7 s apart.
- **These runs cannot show the fault of 826424b** that the one-machine campaign found, since they inject no failing sync.
- Each run saw 9 rollbacks of unflushed writes, all across a power loss of both nodes. On 6e5bf5b, 73 random faults struck a pair that was not in sync, and 16 more were skipped.
  Of its 118 crash images, 15 belong to nodes that were not in sync, and one to a node that had been killed 3 s earlier. Those were not judged.
- **Pairs stayed out of sync for longer**: up to 63 s on 826424b and 43 s on 6e5bf5b, against 22 s on c75adf7. Both maxima were pairs with named images, whose resyncs were interrupted
  by further faults. One logged resync compared all 512 MiB in 9 s, and copied 9 MB. The other pairs' maximum was 30 s while the witness was healthy.
- **Peak resident memory was higher**: 391 MiB with named images and 315 MiB without on 6e5bf5b, 376 and 264 on 826424b, and 253 on c75adf7. The cause was not examined.
  The runs lasted 20, 17 and 13 minutes, and c75adf7 ran on other machines.
- On 826424b a primary's disk was emptied just before the witness was. The secondary waited for its peer, as documented, and guests stalled for 13.4 s.
- In both runs no excluded node served after a restore of the witness, and with a stale backup all 12 reported `the witness has lost data`.
- The checker's correction d6de369 is later than both runs. It concerns only the sectors of those rollbacks.
- Not repeated: machine replacement, the fleet of 402 pairs, scaling, latency and the saturated link.

### Outages with the write log

Commit 23e3047 ran on four pairs, with guest seeds 7100 to 7103. [docs/fleet.md](../../bench/fleet/README.md#results) has the results. All 24 images that were dumped after a
power loss of the whole rack held every flushed write, with a tolerance of 500 ms. Eight unflushed writes were rolled back, each across such a power loss.
The reports' causes and times were checked, but not each of their blocks against the dumps.

After a failover, the two pairs with 40 volumes acknowledged nothing for 14 s, although the new primary served. That was the checker: its attempts to reach the secondary had left
16,281 sockets in `TIME_WAIT`, and no client arrived at the node until they expired. With `tcp_tw_reuse` the stall was 3 to 4 s, and the power loss of the survivor and the witness was repeated under load.

## Release 0.5: forwarding, role changes and the log

**The question,** which one machine cannot answer: how do forwarding, a role change and the log of format 5 behave under faults across a real network?

**The judge found no violation** in 2,557,837 acknowledged writes, 1,253,689 checked reads and 41,874 flushes, against both final images. `verify run` then found equal copies, no divergence had been reported, and the pair needed no operator.
**But with 1% loss, 4 of 10 role changes excluded the healthy former primary** for 0.3 to 1.1 s: [S561](../bugs/S561-lost-syn-in-a-role-change.md).

It was one run of 615 s on f5ced4fb, with default settings. Four AMD EPYC VMs had Linux 7.3 and ext4: the nodes and the checker with 6 cores each, and a witness of one member with 2.
`drive` had seed 90800, four thick and four sparse volumes of 256 MiB, 3,000 writes/s, and a burst of 10,000 every 5 s.

A secondary refuses new tools, so a temporary change made `drive` read export names from files and pass them to `Guest.UseURI`. After each recovery, a script ran `volume attach` for the even volumes on node a, and for the odd ones on node b.
Both nodes acknowledged writes in the second before 24 of the 25 faults, and the secondary forwarded at least 570,000 of the writes. The checker's writers try both nodes all the time, so 393,427 requests failed, which it does not judge.

| Fault | Count | Longest stall of a volume, s |
|---|---|---|
| Role change, in alternating directions | 19 | 0.06 to 0.22, and once 0.74 |
| Role change with 1% loss each way and a round trip of 2 ms | 10 | 0.09 to 0.26 in four, and 1.1 to 1.2 in six |
| Primary killed, paused or without power for 6 s | 3, 2 and 2 | 3.0 to 3.3 |
| Primary cut from its peer and the witness; only what it sends | 2; 1 | 3.4 and 3.6; 3.3 |
| Secondary killed, paused or without power for 5 to 6 s | 1, 2 and 1 | 3.1 to 3.2 |
| Secondary killed for 0.3 s; paused for 2 s | 1; 1 | 2.0; 2.0 |
| Link cut for 7 s; in one direction, once each | 2; 2 | 3.2; 3.1 to 3.2 |
| Both nodes cut from the witness for 11 s | 1 | 0.3 |
| Old primary; new primary killed 40 to 50 ms after the start of a role change's command | 1; 1 | 3.2; 3.2 |
| Power loss of both nodes for 4 s | 1 | 6.1 |
| Power loss of both nodes and the witness for 5 s | 1 | 18.5, of which 10 wait for the lease of the previous boot |

- When the secondary or the link failed, some volumes stalled for only 0.1 s after a kill, and otherwise for 0.5 to 0.7 s. The longer stalls fit the volumes whose writers were on the secondary, but that was not traced for each.
- The loss lasted 185 s. Five of the faults fell into it: a kill, a pause, a link cut, and the power losses of one primary and of all machines. The loss alone excluded no node.
- The pair was in sync again at most 22 s after the start of each fault. One further role change was refused, rightly, during a resync.
- The nodes' quarantines held 1.0 and 0.6 MiB at the end. Which faults put those bytes there was not examined.

**Not covered:** vhost-user, QEMU and migration; disk faults and damaged blocks; a witness of three members; and a secondary that is cut from both its peer and the witness.
No image of a crashed node was judged, and the hypervisor keeps completed direct writes, so the run says little about the log's syncs. It also does not show that no request fails in a role change, which `move-role` checks on one machine.

## A saturated link excluded healthy secondaries

When 16 pairs prefilled 40 volumes with 256 KiB writes, 11 logged "the peer has not answered for 500ms" and ran degraded, one for 22 s.
Loopback never showed it. The 40 data connections overflow the link's queue, and TCP retransmits after 200 and then 400 ms, so two
lost heartbeats exceed `peer_timeout`. The primary counted only the control connection, although replies kept arriving on the others.

The change: while a volume's link has carried a reply within `peer_timeout`, the heartbeat's limit is half of `takeover_timeout`.
A dead peer sends no replies, and is excluded as early as before (median stall 0.5 to 0.6 s). Each of 16 pairs was saturated for 8 s,
twice with each variant, alternately:

| Variant | Runs with a heartbeat timeout |
|---|---|
| Control connection only (eba1ff6) | 16 of 32 |
| Replies on volume links count too | 3 of 32 |

### The remaining timeouts, and single volumes' stalls

Both reproduced on one pair with `saturate` at 256 KiB and depth 320, for 6 s on a link of 60 to 120 MB/s, where the median write waits 0.6 to 1 s.
`ss -ti` showed the cause. The hosts use BBR, which ignores loss and keeps at least four segments in flight, and their tunnels have 60 kB segments. Forty
connections thus need 9.6 MB of queue, and the link has about 4 MB. Busy connections retransmitted a quarter to two fifths of their bytes, `nstat`
counted 60 to 180 retransmission timeouts a run, and single connections reached a backoff of 4: 0.25 + 0.5 + 1 + 2 + 4 = 7.75 s, the stall that guests saw.

| Sockets | Runs | Longest stall of a volume, s |
|---|---|---|
| Defaults | 18 | 7.4 (2.0 to 8.7) |
| Linear timeouts for thin streams; a timeout of at most 1 s | 1 each | 4.4; 4.0 |
| A timeout of at least 20 ms in place of 200 | 3 | 6.7 (1.7 to 7.4) |
| CUBIC | 4 | 2.9 (1.8 to 4.2) |
| Reno | 3 | 2.1 (2.0 to 3.7) |
| Reno and linear timeouts | 24 | 2.6 (1.8 to 7.9) |
| Reno, linear timeouts, at most 1 s (4ba8d3d) | 12 | 2.4 (1.3 to 6.0) |
| The same and at least 20 ms (1dfbc78) | 6 | 1.6 (1.1 to 2.3) |
| The same with BBR | 3 | 3.1 (1.4 to 5.2) |
| Segments of 8,960 bytes, as with jumbo frames: BBR | 3 | 2.0 (0.6 to 2.2) |
| The same with Reno | 3 | 0.5 (0.4 to 0.6) |

The link's speed drifted, and only the defaults, Reno with linear timeouts, and 4ba8d3d alternated. Reno was preferred to CUBIC because Linux permits it to every process. On loopback, `peak`
at half its rate had a p99 of 669 to 743 µs with BBR, 695 to 724 with Reno and 629 to 794 with CUBIC. The low minimum was removed although it looks good here:
a connection that is idle for one timeout restarts slow start, which would hit every quiet volume. That cost was not measured. With ordinary segments and Reno, a run had at most
two retransmission timeouts, so the remaining stalls come from these tunnels.

**Reno was then removed again.** Below saturation it made the tail worse on these links, and that is the main job. Write p99 of `peak-4k` in ms, at 0b53b4c, in runs
that mostly alternated:

| Writes/s | Reno | BBR | BBR at 14ccbf7 |
|---|---|---|---|
| 20,000, about the link's limit | 282 (67 to 4,500), 9 runs | 239 (10 to 2,113), 6 runs, three of them below 17 | 41 (16 to 5,931), 5 runs |
| 10,000 | 23 (5.6 to 423); 6 of 13 runs over 100 | 12 (6.0 to 1,053); 1 of 10 | 13 (6.7 to 51); 0 of 9 |

So the host chooses the congestion control, and the linear timeouts and the maximum of 1 s stay. That exact combination was not run on a saturated link.

The control connection backs off like any other, so no limit of 1.5 s holds, and at 3 s the secondary would have taken over. Both nodes now accept any frame on a volume's link as
a sign of life, and wait up to `disk_timeout` longer for the heartbeat. Reads still need the heartbeat's lease, and wait meanwhile. Alternately, with Reno
in the new version, 3 of 12 runs had a heartbeat timeout before, and none of 12 after; 31 further runs had none. The simulator covers it by cutting only the control connection.

## The first fleet run measured the harness

- Forty guests on each 4-core machine saturated it. The nodes failed over in about 3 s, but guests saw stalls of 3.6 to 8.3 s. With three
  times the cores they saw 3.1 to 3.9 s.
- The two `peak-4k` pairs shared their disks with 24 other nodes, and reached 7,000 and 15,000 writes/s. They then got machines of their own.
- The slower one was still working off its backlog when the next run's guest started on the same volumes. Its read-back then reported 2,040
  mismatches ("no data of this run"), as two writers must cause; its read-back after the failover had found none. That result was discarded, and
  the power loss repeated with one guest at a time.
- One pair of the 400 excluded its healthy secondary for 5 s, as all guests started.

## Scaling

An earlier sweep at eba1ff6, on the same machines, gave 20,047, 79,946 and 309,500 writes/s for 1, 4 and 16 pairs, with 41 of 48 runs at the full
rate and a p99 of 18, 20 and 24 ms on the first pair. With the new scheduler the first pair's p99 halved, but only 34 of 48 runs kept the rate. The two
sweeps did not alternate, and the links' speeds drift, so neither difference is established.

## Is the tail worse than in 0.1.0?

The table of congestion controls above has a p99 of 239 ms against 41 ms for 14ccbf7 at 20,000 writes/s, from six and five runs. With [70 alternated runs of each](separate-machines-0.2.md#against-release-010), that
difference did not reproduce. At 5,000 writes/s the median p99 was 19 against 13 ms, and higher on 7 of 10 pairs, but the pairs' ratios range from 0.3 to 2.7. So a regression of about a quarter is neither shown
nor excluded. A primary used 1.7 against 1.6 cores there, and 2.1 with both at 20,000. Each release had its own data directory, and the order changed with every round and pair.

## Open

- With BBR and very large segments, a saturated link can still stall single volumes for several seconds.
- An idle node used 1.3% of a core at 5340cd4, against a target of 1%. The fleet was not run again with the new scheduler.
- When 400 pairs register at once, etcd rejects requests with "revision of auth store is old". Retries succeed within about 20 s, but each member logs 2.5 MB.
- A primary that gets SIGTERM and stays down stalls guests for 3.2 s, as a crash does. `switchover` is the planned way.

## Format 6: one pair's latency

**The question,** which one machine cannot answer: how far above its limit is a write that crosses a network, with each node, its disk and the witness on machines of their own?

Commit ed8dbacd ran on two AMD EPYC (Zen 3) VMs of 8 cores, each with a write-through loop device, and a third for the witness. The guests were on the primary's, with 40 sparse volumes of 100 GB, 512 MiB touched, and verify at 55 MB/s.
The network is a tunnel. Before and after the runs, `probe.py` had a round trip of 1.7 and 1.3 ms, with a p99 of 3.7 and 1.9, and 206 and 305 MB/s. A disk write took 0.07 ms. **So the link cannot carry the main job's 414 MB/s.**

| Load, three runs of 9 s | Limit: p50; p99, ms | p50 | p99 | Cores of 8, primary's machine: busy; idle | Secondary's |
|---|---|---|---|---|---|
| `peak-4k`, 20,000 writes/s | 1.4 to 1.8; 2.0 to 3.8 | 2.2; 2.4; 3.3 | 6.3; 13.6; 81 | 4.8; 2.8 to 3.2 | 1.8 to 2.2; 4.8 to 6.2 |
| `peak`, 5,000 writes/s | 1.4 to 1.8; 2.9 to 5.1 | 2.7; 2.2; 2.0 | 11.3; 7.4; 101 | 3.9 to 4.0; 3.6 to 3.9 | 1.8 to 2.0; 5.6 to 5.8 |
| `peak`, 20,000 offered, for 3 s | 10,000 to 14,700 writes/s | 14,700 to 16,400 reached | 1.5 to 3.0 s | 4.6 to 5.3; 2.6 to 3.2 | 2.8 to 3.0; 4.4 to 4.7 |

The limit is the probe's round trip and a disk write, and for `peak`'s p99 also 256 KiB on the link. Of the busy cores, the tunnel took 0.3 to 0.5 on each machine, the primary 1.2 to 2.3, and the secondary 1.0 to 1.6. No machine waited for its disk.
The typical write is mostly within twice its limit, and the throughput is at the link's. Why the third runs had a p99 of 81 and 101 ms was not traced: the host withheld 1.0 and 0.3 cores from the secondary.
No request failed, no node was excluded, and the copies matched.
