# K06: a crash during a sync counts as a lost cache

**Suspected by** the models that wrote the specification (`STRICT_UNCONFIRMED_SYNC`). **State:** see the last paragraph. Until 0.5.0: reported now, but the earlier version is still served.

**How it shows.** An unflushed write is acknowledged. The daemon of a crashes during a sync, and damage returns its copy to the previous version. Only b loses power, and drops the write. The previous version was served without a report, although inherent limit 2 requires a power loss or a failed sync on each node.

**Cause.** These two histories leave the same images, logs and run directories:

1. The sync fails and drops the write, and the daemon dies before it sees the error. No disk is damaged, and the previous version is the last flushed one, so it must be readable.
2. The sync succeeds, the daemon dies before it sees that, and damage restores the previous version. Reads must fail.

No entry that the daemon stores can tell them apart, since it dies before it learns the result. Only a second process that keeps the image open could still ask the kernel for the error. That was not tried.

**Partial fix.** Equal copies that lack a completed write after a failed or unconfirmed sync are reported as `unverified`. That also applies where the syncs have really failed.

**Test.** The case "A write that the peer has lost too is reported" in `decisions.txt`.

**Independent review: the argument holds.** A second process would not help. `blkdev_fsync` returns the error of a failed cache flush only to its caller, so no other descriptor sees it.
A process that ran the syncs for the daemon could die in the same interval. Failing the read in both histories would make flushed data that is intact on both nodes unreadable in the first,
which has only a failed sync, a crash and a power loss. The pair must recover from those by itself. No flush has covered the write in either history.

**Closed in 0.5.0.** A write is durable on both nodes before it is acknowledged, so no later sync can lose it. `TestUnflushedWriteSurvivesPowerLossOfOneNodeAndDamageOnTheOther` in test/recovery has the history. The script cannot run any more: it holds the syncs, and the write is then never acknowledged.
