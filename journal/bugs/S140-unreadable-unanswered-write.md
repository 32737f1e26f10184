# S140: a bad sector under an unanswered write is not repaired after an outage

**Found by** a model that reviewed the checkers, and by the simulator. **State:** see the last paragraph. Until 0.5.0: fixed if the peer has run since before the write, and otherwise open.

**How it shows.** Only the primary records a write, and loses power. A copy of that block then becomes a bad sector. Reads fail until it is rewritten, although the other copy is intact and no guest saw the write succeed.

| Seed of `TestRandomFaults` | The peer |
|---|---|
| 34100829 on fbaa733 | Has run throughout, and still has marked regions of an earlier outage |
| 50005329 with `-min-storage-faults 3` on d544f49, and 51015728 on a1e4de6 | Was without power when the write started |
| 7320744 with `-min-storage-faults 3` on ed271ba | Has restarted with a truncated image |

**Cause.** The wait of [L58](L58-read-error-loses-unflushed-write.md) took any mark on the readable node as a sign that it may have lost the write and its record, even a mark that was older than the write.

**Fix.** Each node tells its peer where the first connection of its running process began. From there on, only a failed sync can have lost it a write, and that leaves a record. A later write that it does not list was never acknowledged, so its copy repairs the sector.
The Spin model does not have this exception.

**What remains.** If the peer has lost power since its last connection, two histories leave the same evidence. In one, the write never reached it. In the other, the write was acknowledged, and one log file of the peer was rolled back (`TestWriteSurvivesReadErrorBesideRolledBackLog`).
The oracle already allowed the failed reads, but its final check did not expect them to last. `awaitsBadSector` now does, only for a write that started while the peer was without power.
The position is kept in memory, so a restart of the peer's daemon before the repair also leaves the wait. The oracle does not excuse that.
A truncated or replaced image of that peer makes all its blocks unresolved, which counts like a mark. That wait ends with the resync, which then repairs the sector.

**Rejected.** The log's position at the reboot would outlast a restart, but a rolled-back log file lowers it.

**Tests.** `TestBadSectorUnderUnansweredWriteIsRepairedAfterEarlierOutage` and `TestDecideOnUnreadableWrites`. `TestBadSectorStaysUnreadableBesideWriteThatStartedWithoutPeer` and `TestBadSectorIsUnreadableDuringResyncOfTruncatedImage` show the open cases.

**Closed in 0.5.0.** A copy that matches the previous checksum decides a record that no node has closed: `TestBadSectorIsRepairedBesideWriteThatStartedWithoutPeer`. The case with a truncated image has a storage fault on each node, which is class 2 of the [fault model](../../docs/reference/guarantees.md). `TestBadSectorIsUnreadableDuringResyncOfTruncatedImage` runs `repair --accept-loss` for it, and reads the block.
