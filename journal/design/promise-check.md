# Checking the promises from outside

The checker was written from the requirements and the user documentation, without reading the replication,
membership, ordering, scan or metadata code. `docs/guarantees.md` has the rules and the current results.

## Design

**A register per sector, checked online.** A general linearizability checker searches over orders and keeps the
whole history, which rules out 36 million writes. Here every sector names its write, so a read needs no search:
it is wrong if its write had ended before another was submitted, and that other was acknowledged before the read
was submitted. A read copies its sectors' candidates at submission. Pruning by the oldest outstanding read was
rejected, because one read on a paused node would keep every version.

**Mutation.** Only the last 8 bytes of a sector change in flight. Any mixture of the buffer's states is then
still a valid sector, while two copies taken at different moments differ.

**Two writers.** Comparing acknowledgement times gives false alarms: a paused primary may deliver an old, valid
acknowledgement after the takeover. Instead a session is *fenced* once the other node has acknowledged a write
that was submitted after the session was first served. Nothing submitted to it afterwards may take effect.

**Epoch order.** Each sector carries the tick of the last flush before it. The largest such tick in a crashed
image gives the moment as of which the whole image must be current.

**Power loss known only afterwards.** A lost write that was durable is a violation at once. Any other lost write
is a rollback with a time interval, judged when the times of power losses are known. A flush after a restart
cannot cover writes that were already lost, so it counts only for writes younger than its connection.

**Simulated power loss.** With kills alone, a node that never syncs passes every check. An overlay build
therefore saves old content until a sync covers it, and the campaign restores a random part after a kill. A FUSE
or device-mapper disk would need privileges; neither was built. A build whose syncs cover nothing is caught as
`lost-durable-write`.

## Planted faults

A second reader planted seven faults in the real program. The campaign found four within seconds. **Three survived
120 faults each**, so the earlier clean campaigns said little about them:

| Planted fault | Why it survived | Change |
|---|---|---|
| Done before the write; no epoch wait | Both show only if the secondary dies with writes queued behind a flush. Syncs took at most 4 ms, at about 8 flushes/s. | `kill-amid-sync-*` adds 400 ms to each sync, and kills within that time. |
| A read without a lease | It survived 60 of `isolate-primary` and 60 of `pause-long-primary`. With default timeouts the old primary ends its session after 0.5 s, long before the takeover at 3 s. | `isolate-long-timeout` gives the primary a `peer_timeout` of 7 s. That alone found nothing in 45 faults, probably because the reads queued behind unfinished writes. With the guests paused until the takeover, the first fault finds it. |

The test names the rule that each planted fault must break, so a crash or a timeout does not count as a detection.
The unchanged product passed the three new kinds 95 times each.

## Violations in the product

| # | History | Cause | State |
|---|---|---|---|
| 1 | `start-stale-node`: a stops cleanly, b serves alone and is killed, both restart. Hundreds of ranges are reported as `unclean-restart`. | The writes of a sole node whose dirty bits were not yet stored were found by digest comparison, and each was reported, although they were ordinary resync work. | Fixed in ff3656a. The fault is the regression test. |
| 2 | `cut-everything-long`: link and witness are cut for longer than `io_hold_timeout`. A write reaches b's disk, but not a's, and then fails with EIO. After the cut both nodes report `in-sync`, and the block differs. 22 of 50 such faults. | Seen from outside: the nodes reconnected without a resync, and the failed write was not replayed. The primary showed `dirty_bytes` above 0 with no resync running. | Fixed in cfdfd59: failed writes are resynced before the pair is in sync. The same campaign and seed then passed 50 of 50. |

Violation 2 first showed in a one-in-ten variant of `cut-everything`. It became a kind of its own so that the
short campaign always includes it. The product's verify would have reported the block later; the campaign
compares the images first, so that a repair cannot hide a difference.

The first runs also showed that the resync of scattered blocks was slow on contended CPUs: 13.4 s for the 5 MB
written during a cut of 1 s.

## Errors in the check

- **Merged reports.** Damage next to earlier, repaired damage gave one stored report for both, with the new time,
  which the check called a false alarm. Merging is documented. A stored report may now extend over earlier
  injected damage of the same node, provided that it covers new damage too. Verify's own result must be exact.
  *Second reading: sound.* The only false alarm that it hides is a stored one, on a block that was damaged earlier on the
  same node and adjoins new damage, which the stored format cannot tell from a merge. Unit tests now also reject a report that
  extends past the earlier damage, or over the other node's.
- **Damage without a second copy.** Once, on an overloaded machine, the secondary was excluded during a burst, just
  before the campaign damaged a dirty block on the primary. The product rightly reported `no-good-copy`. Damage now
  waits until the pair is in sync. The link's proxies run inside the campaign process, so such a timeout says
  nothing about the product. *Second reading: sound.* It is a precondition, and relaxes no check: an exclusion after the wait
  still fails the run. The campaign does not cover damage while degraded, which `TestDamageWhileDegraded` and
  `TestOldDataNeverReplacesADamagedDegradedWrite` do, nor needless exclusions, which `bench/soak.sh` does.
- **`address already in use`** when a proxy listened again. Ephemeral ports were the first guess, but fixed ports
  failed too, which points to a child of another pair holding the closed listener between fork and exec. The proxy retries.
- **Throughput.** 24 pairs pinned to 12 shared cores managed about 1 fault/s. Fewer connection attempts on the
  secondary, a quarter of the working set, half the write rate and no pinning, changed together, gave 5.7 faults/s
  with 30 pairs on 10 cores' worth of CPU time.
- **Fuzzing memory.** `FuzzMessages` with eight workers peaked at 920 MiB. That was Go's coordinating process, which runs no
  input. In a further 150 s it reached 890 MiB again, while each worker stayed flat at 120 or 220 MiB.
