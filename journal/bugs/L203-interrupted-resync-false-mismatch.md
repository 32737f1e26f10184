# L203: a power loss during the resync of a grown thick volume caused a false `checksum-mismatch`

**Found by** a model that tested real guest file systems.

**How it showed.** A thick volume grew while node b was away, and a guest wrote the new range. b lost power during its resync. The next resync copied the right data, but reported up to 1,900 blocks as damage of b's healthy disk.

**Cause.** An uncertain write over a block without a checksum counted as the trace of a failed sync, which erases the checksum. But a block of an added range has none until its first write is synced.
Only a lost zeroing was excused, and b had missed the zeroing, so its first write was the resync's copy.

**Fix.** That of [L205](L205-growth-fills-quarantine.md): the added blocks are `uninitialized` until their first write is synced, and such a copy is replaced without a report.

**First attempt.** A power loss explained any uncertain write in a marked region. That also excused a write which a failed sync had dropped before the power loss, so it was undone.

**Tests.** The two cases after "The first zeroing of a used device may be lost with the power" in `decisions.txt`, and `testdata/growth.txt`.
