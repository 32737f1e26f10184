# L211: The adoption of an exact copy dropped logged writes

**Found by** a model that tested the fixes of the replay.

**Symptom.** A sole node crashed with a large write in flight, and lost its catalog. `volume adopt` of a copy of the image at another path succeeded, without the acknowledged writes in the group log.

**Cause.** A file counted as another volume's image if it lacked half of the newest writes. That included blocks which an interrupted write had changed since.

**Fix.** The sample leaves out the blocks in which an exact copy may differ from the table. A file is foreign only if it holds none of the others. In every other case the adoption fails until an operator names the image.

Such a replay also no longer leaves discarded versions in the volume's state file when the quarantine is full, since nothing opens that file again. It fails until there is room.

**Cost.** An unrelated image that shares one sampled block now needs `volumes/ID.image` too.

**Tests.** `TestAdoptionOfCopyWithInterruptedWriteNeedsAssignment` and `TestReplayThatRequiresQuarantineKeepsPayloadUntilThatHasRoom`.
