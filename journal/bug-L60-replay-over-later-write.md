# L60: An old payload replaced a later flushed write

**Found by** a model that tested the manual's limits. **State:** two of three variants are fixed.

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

**What remains.**

- `recent`. A damaged write-back before a power loss, and a later write before a restore that precedes the next renewal, leave the same bytes on the disk and at the witness. The first needs the payload. The content is kept and reported.
- Payloads of format 3: see [L171](bug-L171-payload-replaces-later-discard.md).

**Tests.** `TestSupersededPayloadLeavesLaterDiscard`, `TestCommandLeavesLaterWriteAfterRestoreOfMetadata` and `TestCommandLeavesUnexplainedContentWithoutWitness`.
`TestDiskRestoredWithPendingPayloadStaysReadable` and `TestPayloadThatIsNewerThanRestoredSuperblockIsReplayed` guard the neighboring histories.
