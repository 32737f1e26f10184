# S37: dead sector blocks rejoin

**Found by** a model that tested failing disks. **State:** open. No fix has been tried.

**How it shows.** One unwritable sector on a sole node keeps its peer from ever rejoining, and `switchover` is refused.

**Cause,** from reading the code. The failed repair of that block leaves a record, which puts it into the next resync. There the primary is the sole authority, so it is not excluded, and the failed write ends each connection.

**Next step.** Let the peer rejoin and take over.

**Test.** The expected failure `S37-dead-sector-blocks-rejoin.py` in `test/knownbugs/scripts`.
