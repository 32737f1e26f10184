# S980: after an outage, one failed image would have stopped the pair

**Fixed,** and never released. Found by reading, while [the outdated replica was removed](../design/no-outdated-replica.md).

**How it showed.** Both nodes rebooted, and one image failed. A guest's write to it ended each connection before the resync did, and no node ever served.

**Cause.** A rebooted node may exclude its peer only after a resync. The rule for S192 covered only the resync's own copies, and only a full disk.

**Fix.** A resync leaves the open records of two listed nodes open for any failure of an image. If a disk has failed, and the other node could not exclude it, the next resync defers all open records, and guests wait for its end. The next failure then excludes the node.

**Cost.** The remaining node decides those records alone, so it may accept a torn block as `unverified` where its peer had a whole one. No acknowledged write is torn.

**Test.** `TestImageThatFailsAfterOutageExcludesItsNode`, with the fault point `failed-write-ends-each-resync`.
