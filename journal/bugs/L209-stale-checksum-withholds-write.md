# L209: After a power loss, a sole node withheld acknowledged writes

**Found by** a model that tested the fixes of the replay. It was a regression of the last fix of [L60](L60-replay-over-later-write.md). **State:** fixed wherever the node knows that a checksum may be stale. Open for damage that nothing has noticed.

**Symptom.** A guest rewrote blocks that 0.2.1 had written just before an upgrade, or that were reported as `no-good-copy`. The node lost power before the write-back. Reads of those blocks then failed, and the writes were only in the quarantine.

**Cause.** A payload stores the table's checksum as that of the previous version. The replay took it as certain, so the block's real earlier content looked like a later write under restored metadata.

**Fix.** Only a checksum that the node has no reason to doubt can make a replay withhold a payload.

| The block | The write |
|---|---|
| Has an unconfirmed checksum, is `rejected`, or had a withheld payload | Logs an unknown previous checksum. A withheld block now joins `rejected`, so a restart does not forget it |
| Is `unresolved`, as after an outage | Goes to the image directly |
| Belongs to a volume that was promoted with a restored image or outdated checksums | Is never withheld, until a complete resync (`stale_table_position`) |

**Cost.** The first small write to an `unresolved` block of a sole node takes two durable steps. In the other cases, a replay under restored metadata may replace a later write, whose content it keeps.

**First attempt.** All such writes went to the image directly. Three tests showed that this also changes what the replay keeps, and what a start after an upgrade finds.

**What remains.** Two histories leave the same bytes in the image, the log and the witness:

1. A block is damaged and not read. A guest overwrites it, and the node loses power before the write-back. The payload must be written.
2. A payload is written back, and a flushed write replaces it. The metadata is restored to the time between, and the node reboots. The payload must not be written.

The node serves neither version, and keeps both. Undoing that would make the second history return old data over a flushed write. The first returns an error for a block that was unreadable before an unflushed write, which is less bad.
A read of the block before each logged write would tell them apart, unless the damage follows that read. It was not built, since every small write of a sole node would wait for a read, also for that of a bad sector which it is about to cure.

**In the simulator.** Seed 80146390 of `TestRandomFaults`, with `-min-storage-faults 3` on 99e86d1, has the first history with a restored image in place of the damage.
A sole node acknowledges an unflushed write to block 131072 of vm01, and loses power 17 ms later, before the write-back. Its image is then restored to a state from two writes earlier.
The replay leaves that content, and the block is reported as `checksum-mismatch` and `no-good-copy`. The excluded peer has only the version between, so the resync repairs nothing.
The oracle expects the payload to be replayed, so its rule 7 fails the seed. That the write is withheld by `mayBeTorn` and kept is inferred from the reports, and from a quarantine file that follows the read of the block. That file was not opened, and the seed ends before a guest reads the block.

**In the damage matrix.** Six of 5,040 cells fail with "the only good copy was destroyed": a survivor loses power, and its image is then zeroed or exchanged. Which of those eight cells fail varies with the time of the write-back.
In a rerun with counters, each such block had a logged write, was in the quarantine, was reported, and failed its reads. The matrix is unchanged, so `-full` fails; its default sample has none of these cells.

**Tests.** `TestWriteOverStaleChecksumSurvivesPowerLoss` and `TestReplayWithholdsAgainAfterResyncOfPromotedReplica`.

## In 0.5.0

**Rule:** [a sole node logs no payloads](../design/sole-node-without-payloads.md), and closes a write before it acknowledges it. **Test:** `TestSoleWriteOverUnnoticedDamageSurvivesPowerLoss` in the simulator. The one replay of a log that an earlier release has left in a crash is a part of L60's known issue.
