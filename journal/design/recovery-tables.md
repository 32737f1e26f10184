# The recovery tables and their model

## Problem

Format 4 decided a block in one function with five later passes, and its Spin model was a second implementation that could drift from it.
Format 5 has three tables. They are pure functions in `internal/mirror/recovery`, and the model in `spec/recoverymodel` calls them, which is why it is written in Go.

A prototype of that model had corrected the first draft in 14 places. It kept every unretired record, and a node's knowledge of the peer's log position in three places.
[Format 5](format-5.md) keeps only open records and one write position, so the model was rewritten for that design, not copied.

## What the model changed in format 5

| Draft | Shortest counterexample | Correction |
|---|---|---|
| A record always moves its open predecessor's checksum into the table | A write is logged, and repeated after a crash. Then E is N, which no image has: one damaged copy beats the intact one | A record with the same checksum leaves the table alone |
| Any write may replace an open record without table B | The same, with other content | Table B comes first, except for a repeat |
| A repeat needs no table B | One node has closed the record by its payload, so its E is N | Only if every listed node has it open |
| A write of the whole block ends a record that row 3 has left open | That write is interrupted too. The copy that was unreadable is intact, but matches neither of its checksums, so the other's damage passes as a tear | Row 5 first makes the block `bad`. If that write is then interrupted, reads keep failing until the next |
| The table may take N before the close entry is durable. "That only turns row 2 into row 4" | It does, and row 4 then serves damage although the restored peer has the old content | Row 4 needs E to differ from N. Otherwise every node had the write, or it changed nothing, so nothing can be torn |
| A resync's copies and `clean` entries have no position | The target is restored to the middle of its resync, and passes as current | Advance the position, and store the target's before the block is clean |
| A readmission needs no entry | A write that was flushed during the resync is still open on the target. After a failover, damage passes as a tear | The target first closes the acknowledged writes durably |

Of the prototype's rules, `stored-peer-position` became `ClosePosition` and `ConnectionPosition`, and `readmission-checkpoint` became `ResyncPosition` and `ReadmissionCloses`. The other twelve kept their names.

## Rows that the code needed

- **Table A** excludes a connected peer that is rolled back, even after a reboot. The prototype's model did so, but the table did not say it.
- **Table B** takes E from a node that logged the record itself, and from the other only if that table has lost it. The model now loses a checksum too.
- **Table C** had no row for a block of an adopted image, which has never had a checksum. Any readable copy matches it, so two different ones are `undecided`.
  That row in turn must not apply to a peer that has missed writes, or no first copy of such an image could finish. Only unit tests cover these two changes.
- **Table C, row 2** also leaves two copies undecided that each match their own node's checksum, if the peer is up to date. Formats 1 to 3 used CRC32C, which two different copies can both match, and the conversion gives each its own hash.
- **Table B, row 4** accepts no tear if E is lost, since it may have equalled N. Of two copies that match neither checksum, a blank one yields to the other. Only unit tests and the simulator cover the latter.

## A wrong guess

The prototype called a copy intact if it matched E or N. That takes the design's own checksums on trust, and would have excused the first four counterexamples as the stated limit.
The check now calls a copy intact if it is a whole version that the guest may read.
