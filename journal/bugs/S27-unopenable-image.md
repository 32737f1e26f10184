# S27: unopenable image

**Found by** a model that tested the manual's limits. **State:** open.

**How it shows.** One image that cannot be opened leaves all volumes with one copy, or stops them.

**Cause.** The witness's record covers the whole pair.

**Tried.** Since [S63](S63-missed-deletion-blocks-start.md), a secondary with a missing image keeps running, and rejoins by itself once the image is back. All three cases of the finder's script still fail while it is away.

**Built and discarded, for a primary that crashes under load.** Its image has writes that it cannot sync, so the resync waits. The attempt gave those blocks the peer's checksums, rejected them durably and deferred them, as for an unreadable copy.
The pair then reached `in-sync` and failed over in directed simulator tests. Three versions ran on seeds of `TestImageThatCannotBeOpenedLosesNoWrite`, of which the unchanged code passed 4,000:

| Version | Result |
|---|---|
| Reject each such block | 11 of 4,000 seeds failed. Mostly, a flush succeeded after the image's return although that image lacked a write |
| Also make flushes wait for those blocks | Four of those seeds still failed. In the two that were traced, a block had an acknowledged write and a later interrupted one. The rejection keeps one checksum, so an intact copy of the other failed its reads |
| Leave those blocks to the resync | 5 of 8,000 failed. In the two that were traced, the node excluded its peer with an image that it could not sync, and a power loss then undid acknowledged writes. Flushes of an intact image also failed until its check had run |

The last version still failed the finder's case in 3 of 3 runs. The cause is general: an exclusion relies on a sync of every image.

**Rejected on paper, for a secondary.** It could record each write to the volume as missed, and stay listed. But the primary would then acknowledge writes that only its cache holds, which an ordinary power loss destroys.
After a takeover, the secondary's table would also require writes that the excluded node never finished, so intact blocks would have no good copy. Today, that volume is durable on the sole node.
After an outage of both nodes, the absent image may hold the only copy of an acknowledged write, so serving the other volumes needs the same state as below.

**Next step.** An exclusion for each volume, which the witness stores before the primary acknowledges a write to it. That volume then needs a sole node's durable writes, and its own authority after a takeover.
It changes the record, the policy of each volume, the takeover, the oracle and both models, and was not built.

**Test.** The expected failure `S27-unopenable-image.py` in `test/knownbugs/scripts`.

**Closed in 0.5.0,** without the witness: [one failed image](../design/one-failed-image.md). `test/volumes/offline_test.go` has a crash, an outage and a switchover, and `TestSecondaryKeepsMetadataOfLateImage` the secondary. A sole node whose image is offline still cannot resync that volume, which is class 2.

**Open again in 0.6.0,** since [that mechanism lost writes](../design/no-outdated-replica.md).

**Expected failure in 0.6.0:** `S27-missing-image-prevents-failover.py` in test/knownbugs.
