# One locked comparison for verify, resync, repair and read recovery

## The problem

Four features compare the copies and may overwrite one: verify, resync, an operator's repair, and a read that fails its
check. Each can raise a false alarm if a write lands between the two nodes' reads, and each can bring old data back if a write lands
between its read and its copy.

The starting design compared range digests without a lock, and took a lock only for a range that stayed busy. That needs a
second path, and repair and read recovery need the lock anyway. It was not built, so there are no figures for it.
Instead, `Reconcile` always takes the guests' own range lock on at most 128 KiB, has both nodes read the media and describe each
block (seeded 128-bit digest, checksum of the content, stored checksum, unusable), and applies one pure verdict per block. The
callers differ only in which blocks they select and how fast. The price: a write to a locked chunk waits for one read and one round trip,
and the descriptions take 0.6% of the scanned bytes on the link.

## The verdicts

A copy is *bad* if it is unreadable, marked as lost, or differs from a known checksum of its own. An unknown checksum is no evidence.

| Block | Finding | Verdict |
|---|---|---|
| in sync | equal, unless both tables agree on another checksum | keep, and correct the tables |
| in sync | exactly one copy is readable and matches the known checksum, if any | repair from it |
| in sync | both match, no checksum is known, or the tables disagree and one copy is not bad | `undecided` |
| in sync | anything else | `no-good-copy` |
| awaits resync | the source is not bad | copy if different. Report it if the target is bad, old, or both crashed |
| awaits resync | the source is bad, and the target matches the source's checksum | repair the source |
| awaits resync | the source is bad otherwise | mark both as lost, so that the old version is never served |
| no peer | bad | `no-good-copy`, until the peer returns |

## What testing found

The first version had passed the simulator's crash tests, but had seen no damage. The main path held: the first run of 10,000
injections passed. The faults were in the error paths and in the interplay with other features. Most were found by reading the code
for each listed scenario, and then pinned by a test.

| Fault | Fix |
|---|---|
| **Data loss.** A failover during an adoption made the partial copy the resync source, which overwrote the operator's original | Until it is ready, an adopted volume's source is always its origin |
| **Wrong read.** A failed repair write left the checksum unknown, like any failed write, so the damage was then served | Store the source's checksum again |
| **Wrong read.** A restarted primary served damage in regions whose checksums it had lost, although its peer had them | Check such a read against the peer |
| **Old data.** A lost block showed as `undecided`, since the stale copy has its own checksum, and a plain `repair` would take that copy | It is `no-good-copy`, and needs an explicit range |
| A failed repair repeated its window forever, so nothing after it was verified | Report it and go on |
| Resync overwrote a target block that failed its own checksum, without a report | Report it |
| An unreadable target block failed a resync, which tried to keep its bytes | There is nothing to keep |
| An image could be a file in `metadata/` | Refuse it, also through links |
| Truncations, damage found while degraded, and reports of deleted volumes stayed unrepaired for up to a cycle, or forever | Rescan at once; rescan on reconnect; close on deletion |
| The age was "now" before the first window, and too young after a short cycle | Start it with the first volume, and take the pessimistic interpolation |
| A clock that was set back hid new damage behind an earlier repair | Report times never decrease |
| On dense data, the search for holes stopped at each table page (4 MiB), and synced the image each time | Consult the table only within holes, and ask for the size only where data ends early |

`verify run` on the secondary had no progress and could not be cancelled. It now forwards slices of about half a second each, which needed no
new message.

## Speed

A million scattered blocks take 14 s with 4 threads per node, or 70,000 blocks/s. The profile is flat (system calls 30%, allocation
13%), and the disk's limit is 93,000 IOPS, so batching several blocks into one request was not tried.

Adopting 4 TB reads it all once, so adopting and then verifying takes two cycles. The benchmark writes an all-unknown checksum summary instead.
With one loop device per node it reached about 2 GB/s, with four 2.9 GB/s; the fix of the hole search came in between.

That cycle showed that yielding by rate is not enough: 40 scans with 16 chunks each in flight filled the loop devices' queues, and
guests fell minutes behind. A bound on the bytes in flight over all volumes, or a pace that follows the guests' latency, has not been tried.
