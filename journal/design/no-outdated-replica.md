# No outdated replica

## Problem

[0.5.0 kept a node listed while one of its images missed writes](one-failed-image.md). Two authorities then said who had every write, and each use of "in sync" needed an exception.
About 30 bugs followed, and several lost flushed writes: [L620](../bugs/L620-hole-scan-forgets-missed-write.md) needed only one full disk. Eleven fixes did not exhaust them.

## Decision

**A node that the witness lists has every acknowledged write of every volume.** A node whose image fails is excluded. The mechanism's main reason had gone: a primary that hands over now forwards its VMs.
[Architecture](../../docs/internals/architecture.md#a-failed-image) has the rules. The mechanism was deleted without first being disabled, since the tests had to change either way.

These parts stay: the distinction of image errors, a request that fails alone if both images fail it, offline images and their return, and a copy that cannot be synced as the source for a torn one ([S512](../bugs/S512-unsynced-copy-is-no-source.md)).
The removal itself would have caused [S980](../bugs/S980-failed-image-stops-pair-after-outage.md).

## Cost

Two promises are withdrawn: that one failed, full or missing image leaves only its volume with one copy (F3), and that such a replica resumes within 16 s (F4). [S27](../bugs/S27-unopenable-image.md) is open again.

- One bad image leaves all volumes with one copy, and no failover.
- While the witness is down, no node can be excluded, so one bad image stops all volumes.
- With different bad images on both nodes, one of the two volumes fails its writes.
- A primary's failed image ends its snapshots, and restarts its VMs unless the hooks are per-VM.
- If both images of a volume fail, a write that only one of them fails can still move the role once.
- A primary without an image does not serve that volume. A secondary without one cannot mirror, so after a reboot of the primary the pair may wait for that image.

## Directories of 0.5.0

| State | At the start | Why |
|---|---|---|
| Outdated | Every block is dirty, and the replica is no source | 0.5.0 could lose the marks of missed writes |
| And both nodes are listed | The node may not serve alone until a resync has ended | It lacks acknowledged writes |
| And the node is listed alone | Only that volume is offline. Its excluded peer is the source | No write was acknowledged without the peer |
| And it has since served alone | It becomes current | Only a current replica could, so the state is stale. The peer lacks those writes |
| And it has then connected | It is rolled back | Nothing shows how far the resync came |
| Current, with a missed write in the log | It is rolled back | The state was restored |

A sole node whose peer is lost for good has no command for such a volume. `status` advises to copy the image, delete the volume, and import the copy.
A stale state of a sole node that has only read since cannot be told from a true one. Its peer then has every acknowledged write, but may bring back an unanswered one.
`test/upgrade/outdated_test.go` has the second to fourth rows on directories that the real release writes.
