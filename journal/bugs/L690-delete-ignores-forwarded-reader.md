# L690: a volume with a reader on the other node could be deleted

**Found by** a model that wrote none of the code. **State:** fixed. 0.5.0 has it.

**How it showed.** A VM read a shared image, and was forwarded after `switchover --role-only`. `volume delete` removed both images. The table of the new test showed the same for a reading tool, a reader behind a proxy and a migration's destination, and for a rollback.

**Cause.** For the peer, the check asked who holds the token. A client that only reads has none, and its node did not report it.

**Fix.** A node's report lists each volume that has a session, or a client that may reconnect. `checkUnused` asks the registry the same for its own node, by volume ID, which covers the reader of an offline volume.
Without a report of this promotion the answer is unknown, and that refuses. The command repeats itself for 5 s, which outlasts the default `takeover_timeout`.
The check and the end of the export are now one turn of the control loop, so the peer cannot get a token between them.

**Tests.** `TestUsedVolumeIsNeitherDeletedNorRolledBack` has six kinds of client on either node, of which four fail without the fix. So does `TestNewPrimaryDestroysNoVolumeBeforeItsPeerHasReported`. `TestOfflineVolumeOfAReadingVMIsNotDeleted` covers the offline volume.

**Cost.** The report has a new field. A primary that restarts without its peer deletes nothing for `takeover_timeout`, and one whose peer cannot open its lanes deletes nothing until it can.
