# Forwarding

A VM must keep running while its node is the secondary: during a migration, after `switchover --role-only`, and when its node's disk has failed.
One primary still orders all writes, so `serve/forward` sends that node's requests to it. An owner for each volume would save a round trip, but needs all of this too for a failed disk.

All figures are from `go test ./internal/serve/forward -run '^$' -bench .`, on a 32-core virtual machine with a load average of 45 to 60 from other work.
So the tails say little. The device completes each request at once, and the figures are what forwarding adds.

## The primary's own guests

Their requests pass the `Router` and the `Gate` too, because a role change can come between any `Submit` and its reply. They use the device's own buffer, so nothing is copied.
Admission, submission and release take 61 to 69 ns with both, and 12 ns without, with no allocation. A write costs the primary tens of microseconds. That is with a warm cache, and 40 volumes will add some misses.

## Connections

| Closed loop, one write in flight on each volume | 1 connection | 4 | 8 |
|---|---|---|---|
| 4 KiB, one volume: p50 in µs | 34, 35, 36 | 34, 34, 35 | 33, 34, 38 |
| 4 KiB, 40 volumes: 1,000 writes/s | 65, 74, 91 | 152, 185, 225 | 189, 190, 200 |
| 128 KiB, one volume: p50 in µs | 287, 300, 324 | 252, 286, 307 | 222, 288, 301 |
| 128 KiB, 40 volumes: MB/s | 471, 550, 614 | 1,448, 2,275, 2,778 | 2,431, 2,703, 2,922 |

These are three alternated runs. The first version had one connection, which `peak` at 400 MB/s of writes would have filled. Its profile had 38% AES-GCM, 36% system calls,
11% copies and 4% XXH3. Four *lanes* won. Each volume keeps to one, so its requests stay in order without sequence numbers, and fencing stays a matter of one lane.

| Also considered | Verdict |
|---|---|
| Spread one volume's requests over the lanes | Not built. It would overlap the two chunks of a 256 KiB write, but the primary would have to reorder them, and all lanes would have to fail together. Try it first if a forwarded p99 misses its target |
| `ExpectInput` in the middle of a payload | No gain: p50 of 288 to 315 µs with it, and 276 to 323 without, in four alternated runs |
| The replication link | It ends with the session, and a failed disk ends the session |
| A connection of its own for the calls | A lease could then be renewed while no request gets through. Calls pass the queued requests of the first lane instead |

## Forwarded `peak`

The first runs had a p99 of 0.45 to 1.4 s. **That was a shortage of CPUs:** forwarded `peak` takes 5.1 cores in the daemons, against 3.5, beside up to 4 for the guests, and those runs shared 10.
There, 20,000 writes/s still give 0.95 s, and 71 ms even without forwarding. On 32 idle vCPUs the same build had 1.5 and 1.7 ms, or 2.3 and 3.1 times the local p99.

Variants then alternated in slots of 0.5 s within one run at 20,000 writes/s on tmpfs. Each figure is the median of five slots, in µs. The local p50 and p99 were 175 and 557. Commit b3f6ca9f has the switches.

| Variant | p50 | p99 | Cores | Kept |
|---|---|---|---|---|
| As it was. Volume IDs are odd, so only **two of the four lanes** carried requests | 385 | 1,237, and 4,358 in one slot | 5.1 | |
| All four lanes | 367 | 1,229, and at most 1,540 | 5.8 | Yes |
| 8 lanes; 16 | 344; 356 | 1,147; 1,253 | 5.4; 5.8 | No |
| Large requests spread over 8 lanes, without any order | 342 | 1,081 | 4.9 | No: too little for a reordering |
| 8 lanes, and no batching delay in the mailboxes | 358 | 1,221 | 5.4 | No |
| 8 lanes, and spinning in the middle of a payload | 342 | 1,188 | 5.4 | No |
| 8 lanes, and the secondary polls like a primary | 338 | 1,130 | 5.6 | Yes |
| 8 lanes, and large requests wake up to 5 workers | 334 | 1,049 | 5.9 | No |
| 8 lanes, and **a further worker from a load of 0.6 instead of 0.9** | 240 | 758 | 9.2 | Yes, from 16 CPUs |

So the wrong guess was the lanes. A forwarded write has about twice as many turns, and waited for a nearly full worker before each. The last row buys 35% with 3.8 cores.
Forwarding is temporary, so a node pays that only while a lane carries 1,000 requests a second.

## Buffers

- The sender copies guest memory once, into its own pool. The primary receives into that pool of its own node, checks the digest, and copies into the volume's buffer.
  Reading straight into the volume's buffer would save that copy, but a stalled volume would then stop its lane and the heartbeats.
- A former primary must free the volumes' pool before it forwards, since it needs that pool to receive the same writes as a replica. Waiting for the other pool meanwhile can deadlock,
  because each size class has its own share. So those requests move to the heap, once.
- While a backlog exists, new requests wait without a buffer. Otherwise they could hold the quota that the backlog needs, or keep the `Router` on the copying path under load.

## Order

| Rule | Without it |
|---|---|
| The client sends nothing before the primary's `Ready` | A paused primary may accept an old connection after a newer one, and execute its writes |
| A node closes its connections when its promotion ends | It could read an old request after it has become the primary again |
| A request waits for its volume's started requests of earlier connections | The original of a resent write undoes a later one. Waiting for all volumes would let one hung image block the lane |
| A flush is sent again if an earlier write has come back unanswered | It would not cover that write |
| The hold timeout counts only while the guests run | After a long outage the first lane resumed the guests, and another that had yet to connect failed its requests. The simulation found it in 1 of about 1,000 seeds |

A node that is not the primary keeps a dialed connection without answering it. So the handshakes of a role change overlap the promotion.

The simulation missed one bug that the contract-checking `MemoryDevice` caught at once: the primary read a request's extents after `Release`.

With `plaintext = true` the lanes are plaintext, like the replication link, and so are the tokens on them.
