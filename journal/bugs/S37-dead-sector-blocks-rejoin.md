# S37: dead sector blocks rejoin

**Found by** a model that tested failing disks. **State:** fixed.

**How it shows.** One unwritable sector on a sole node keeps its peer from ever rejoining, and `switchover` is refused.

**Cause.** The failed repair of that block leaves a record, which puts it into the next resync. There the primary is the sole authority, so it is not excluded, and the failed write ends each connection.

**Fix.** A sole authority whose write of the peer's good copy fails keeps the connection. The resync repeats the block for 10 s. It then rejects the local copy, gives both tables the peer's version,
reports the block as unrepaired, and finishes. That is the state after a failed repair of a pair in sync. A first copy, an adoption and an operator's repair still fail.

**Cost.** The readmission takes 10 s longer.

**First attempt.** It left the block to the background comparison, whose failed write made the peer take over. The pair then stayed degraded until the disk was replaced, and the finder's script lost its connection.

**Tests.** `TestPeerTakesOverFromSoleNodeWithUnwritableSector` and `TestUnwritableSectorIsNotServedAfterLossOfReadmittedPeer`.
