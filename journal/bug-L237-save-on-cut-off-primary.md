# L237: a save on a cut-off primary never becomes stale

**Found by** a model that tested the fixes for saved and proxied VMs. **State:** fixed, but for the case under "Left".

**How it showed.** A VM was saved on a primary that was cut off. The peer took over, and another VM wrote there. After a reboot, a rejoin and a switchover, the save was admitted and overwrote that write.

**Cause.** A write marked only the stops that its node knew. The merge could not tell that a stop preceded the writes of a later term.

**Fix.** A stop has its promotion term, and a history has the highest term that has written the volume. The merge takes the maximum of the latter, and marks every stop of a lower term as stale.
A new stop gets at least the written term that its node knows, so terms that restart lower after a restore from backups refuse no valid save.

**Cost.** On a volume with any stop, the first write of each term waits for the history, for up to 1 s, even if all stops are stale already.

**Tests.** `TestStopOfACutOffPrimaryIsStaleOnlyAfterAWriteOfALaterTerm`.

**Left.** A node that knows no stop of a volume at its promotion records no written term until a VM stops its device there. Otherwise every volume, also on NBD, would need a file and a wait at each promotion.
So a save is still missed if it is the volume's first stop, is made on a cut-off primary, and only NBD clients write on the peer. A guest's firmware normally stops the device at its boot.
