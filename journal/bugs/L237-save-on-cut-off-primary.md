# L237: a save on a cut-off primary never becomes stale

**Found by** a model that tested the fixes for saved and proxied VMs. **State:** fixed in 0.5.0.

**How it showed.** A VM was saved on a primary that was cut off. The peer took over, and another VM wrote there. After a reboot, a rejoin and a switchover, the save was admitted and overwrote that write.

**Cause.** A write marked only the stops that its node knew. The merge could not tell that a stop preceded the writes of a later term.

**Fix.** A stop has its promotion term, and a history has the highest term that has written the volume. The merge takes the maximum of the latter, and marks every stop of a lower term as stale.
A new stop gets at least the written term that its node knows, so terms that restart lower after a restore from backups refuse no valid save.

**Cost.** On a volume with any stop, the first write of each term waits for the history, for up to 1 s, even if all stops are stale already.

**Tests.** `TestStopOfACutOffPrimaryIsStaleOnlyAfterAWriteOfALaterTerm`.

**Left.** A node that knows no stop of a volume at its promotion records no written term until a VM stops its device there. Otherwise every volume, also on NBD, would need a file and a wait at each promotion.
So a save is still missed if it is the volume's first stop, is made on a cut-off primary, and only NBD clients write on the peer. A guest's firmware normally stops the device at its boot.

A model that tested the history of clients has shown that case with a hot-plugged disk, which no boot has stopped: the restored VM overwrote a flushed block. By reading, a VM that has run since before the upgrade is in the same state.
`resumeStopWatch` sets `isTermUnrecorded` only if the volume has a stop, so the peer never records its `WrittenTerm`. No fix of that was tried. The finder's diagnosis suggests dropping that condition, at the cost above.

**Expected failure.** `L237-first-stop-on-cut-off-primary.py`. Its control attaches the disk at the boot.

**Closed in 0.5.0,** by [tokens](../design/tokens.md). A save must store its IDs, so it fails on a cut-off primary. Test: `TestSaveOnACutOffPrimaryIsNotRestoredOverThePeersWrites` in `test/simulation/attachments`.
