# L60: An old payload replaced a later flushed write

**Found by** a model that tested the manual's limits. **State:** see the last paragraph. Until 0.5.0: the three variants are fixed, and a narrower one is open.

**Symptom.** A sole node's metadata was restored to a time with a pending payload. `volume complete` wrote it over a later write (`complete`).
A start wrote it over a later discard, and kept and reported nothing (`discard`). After a restore within one renewal of the lease, a start wrote it over a later write (`recent`).

**Cause.** The replay took the version before a payload as proof that the write-back had not happened, and `volume complete` took the lack of local evidence as proof that the log was current.

**Fix.** A node that has not served in this boot replays nothing until the witness or the peer has judged it. `volume complete` then reads the witness, and without its confirmation leaves conflicts, and fails.
Each payload has the node's checkpoint number. If the node is found to have run on since, its payloads replace nothing, and the checksums follow the image.

The first version of the command did not ask the witness. It refused every torn write-back after a power loss, and still overwrote a later discard.

**Rejected.**

| Option | Why |
|---|---|
| Drop the payloads after any rollback | A restored superblock beside a current group log would lose acknowledged writes. The checkpoint number in the payload tells the two apart |
| Drop them, and keep their checksums | After a restore of the whole disk, which leaves the same files, those blocks would be unreadable. No flush had covered them, so the image's version is a legal one |

**Cost.** Format 4 adds 8 bytes to a payload. After a reboot without the witness and the peer, the images lack the payloads, and a stop reports that.

**The variant `recent`** was first left open, because a damaged write-back and a later write leave the same bytes. A review found that this does not justify an overwrite.
A power loss leaves each sector old or new, so a torn block has a sector of a payload. Other content is damage or a later write, and after a reboot neither version is then served:
the content stays, reads fail, and the payload is kept and reported. Where the block held zeros, every sector is checked. Without a reboot, the run directory rules out a restore, so the payload is written.
The cost is that unnoticed damage to a block, followed by a write to it and a power loss before its write-back, now needs a rewrite or an operator: see [L209](L209-stale-checksum-withholds-write.md).

**What remains.** With the same restore, a later write that keeps a sector of the payload is still replaced, kept and reported. One that restores the version before the payload is replaced without a report.
A power loss during or before the write-back leaves the same bytes on the disk and at the witness, and must end without an operator. These sources of evidence were considered, and none was built:

| Evidence | Why not |
|---|---|
| Checksums of the earlier version's sectors | They need a read before each logged write. They would expose every later write but a return to earlier sectors |
| The log's position in an extended attribute of the image | It would expose them all, but needs a commit of the file system's journal in each write-back. Block devices have none |
| The image's modification time | A write-back may stall for longer than the restore loses |
| The witness | Each flush of a sole node would wait for it |

**Tests.** `TestReplayOfRestoredLogKeepsLaterWrite`, `TestWithheldPayloadStaysWithheldAfterCrashAndYieldsToNewWrite`, `TestSupersededPayloadLeavesLaterDiscard`, `TestCommandLeavesLaterWriteAfterRestoreOfMetadata` and `TestCommandLeavesUnexplainedContentWithoutWitness`.
`TestDiskRestoredWithPendingPayloadStaysReadable` and `TestPayloadThatIsNewerThanRestoredSuperblockIsReplayed` guard the neighboring histories.

## In 0.5.0

**Rule:** [a sole node logs no payloads](../design/sole-node-without-payloads.md), and closes a write before it acknowledges it. **Test:** `TestRestoredMetadataOfSoleNodeLeavesLaterWrite` in the simulator. The bug stays open for the one replay of a log that 0.3.0 or 0.4.0 has left in a crash, and its script now shows that.

**Closed in 0.5.0.** The daemon reads only format 5, and [the converter](../../docs/internals/format.md) refuses a crashed directory, so this version replays no payload of an earlier one. A sole node logs none. `TestLoggedPayloadOfFormat4IsNeverReplayed` in test/upgrade has the history, and `TestRestoredMetadataOfSoleNodeLeavesLaterWrite` in test/recovery has it for format 5. The previous program, which the service runs for a crashed directory, still has this bug.

**Open** in format 5 too, as an audit by a model found. The metadata is backed up in sync with a pending payload. The node then serves alone and loses power, its metadata is restored, and the witness is emptied. An ordinary start replays the old payload over the later write, which is then only in the quarantine.

**Expected failure in 0.6.0:** `TestExpectedFailureL60` in test/simulation.
