# Tests on separate machines

[docs/fleet.md](../docs/fleet.md) has the method and the current figures. This file has the runs, and what they exposed.

## Fault campaigns

| Commit | Order | Faults | Images checked after power loss | Violations |
|---|---|---|---|---|
| 2af9b5c | 30 faults, shuffled by hand, about 17 s apart | 239 | 56 | 0 |
| 81da0c4 | 33 drawn at random, 5 to 17 s apart, after two machine replacements | 266 | 105 | 0 |
| 8402776 with the heartbeat change below | 26 faults, shuffled by hand, about 13 s apart | 208 | 64 | 0 |

Injecting each fault into eight pairs at once gave 200 faults in 6 to 10 minutes. The price is that only 89 instants and kinds are
distinct; the pairs differ in seed, speed, role and progress. In 24 cases the pair had not yet recovered from the previous fault.

The checker saw 10 rollbacks of unflushed writes, each across a power loss of both nodes, which the promises allow. The only divergence
reports were `unclean-restart`. An emptied disk was resynced without an `old-disk` report.

The simulated power loss leaves the kernel running, so a node would take it for a process crash and trust the page cache.
`node.sh change-boot-id` mounts a new boot ID first, as a real reboot gives.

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

The remaining three were not analyzed. On a lossy link, raise `peer_timeout`.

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

## Open

- Single volumes sometimes stall for 2 to 8 s while their neighbors progress: under overload, and soon after a resync starts. The guests' own
  connections had many retransmission timeouts, which would explain it, but starvation inside the node has not been ruled out.
- An idle node used 1.3% of a core at 5340cd4, against a target of 1%. The fleet was not run again with the new scheduler.
- When 400 pairs register at once, etcd rejects requests with "revision of auth store is old". Retries succeed within about 20 s, but each member logs 2.5 MB.
- A primary that gets SIGTERM and stays down stalls guests for 3.2 s, as a crash does. `switchover` is the planned way.
