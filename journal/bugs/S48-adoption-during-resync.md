# S48: an adoption failed during a resync

**Found by** a model that tested the operator's commands.

**How it showed.** `volume adopt` failed with "the peer is not connected any more" while the pair resynced. Each repetition made the whole volume dirty again, so the resync did not end.

**Cause.** The command took "the witness lists only this node" for "there is no peer", marked the volume, and began a local scan, which a connected volume refuses.

**Fix.** It waits until no resync runs, and marks the volume only then. If the peer connects during a local scan, the error says so.

**Cost.** The command takes as much longer as the resync lasts. It can be cancelled meanwhile.

**Test.** `TestAdoptionWaitsForResync` in `test/simulation`.

**Rejected.** Copying beside the resync, which then could not finish before the adoption: all volumes would keep one copy for that long.
