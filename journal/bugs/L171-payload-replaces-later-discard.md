# L171: An old payload still replaced a later discard

**Found by** a model that tested the fix of [L60](L60-replay-over-later-write.md). **State:** fixed.

**Symptom.** After a restore of a sole node's metadata, a payload replaced a flushed discard without a report: by `volume complete` without the witness, or by a start if the payload was of format 3.

**Cause.** The image held the version before the payload, which counted as undisputed. A payload of format 3 has no checkpoint number, so it never counted as superseded.

**Fix.** After a reboot, `volume complete` writes nothing and fails while it cannot read the witness, unless the node is diverged.
For format 3, two histories leave the same files: a restore of the whole disk with a pending payload, and a restore of the metadata after a later discard.
That format acknowledged flushes from the log, so the first needs the payload, and the second must not get it. A first fix wrote the payload and reported that, which is a guess.
After a known rollback, the image now stays, reads of the block fail, and the payload is kept and reported.

**Cost.** Without the witness, the images of a rebooted node get their unflushed writes only from a start and `promote --force`.
After a restore of the whole disk of a sole node of 0.3.0, the blocks of its last 0.4 s are unreadable until they are rewritten or repaired.

**What remains.** A forced promotion without the witness sees no rollback. That is the rest of [L60](L60-replay-over-later-write.md).

**A related lead.** A clean stop after a reboot, with neither the witness nor the peer, leaves the payloads in the log. Writing them would be this bug, so it stays, and the stop fails with that message.

**Tests.** `TestCommandLeavesPreviousVersionUntilWitnessAnswers` and `TestUndatedPayloadOfRestoredLogIsKeptAndFailsReads`.
