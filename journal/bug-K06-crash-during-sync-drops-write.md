# K06: a crash during a sync counts as a lost cache

**Suspected by** the models that wrote the specification (`STRICT_UNCONFIRMED_SYNC`). **State:** open.

**How it shows.** An unflushed write is acknowledged. The daemon of a crashes during a sync, and damage returns its copy to the previous version. Only b loses power, and drops the write. The previous version is served without a report, although inherent limit 2 requires a power loss or a failed sync on each node.

**Cause.** A sync without a recorded end may have failed, so a's missing write counts as lost with its cache, and not as damage.

**Tried.** A script blocks the sync in a FUSE file system, and kills both daemons. It showed in 3 of 3 runs. In the control, which starts no sync, the read fails with `no-good-copy`.
With a flipped bit in place of the previous version, the read failed, as it should: once each during a guest's flush, during a checkpoint, and with a later write submitted.
