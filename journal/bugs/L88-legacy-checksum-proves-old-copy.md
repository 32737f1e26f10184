# L88: during an upgrade, an old CRC32C proved the excluded node's older copy

**Found by** a model that tested the fix of L69. It is a part of L69 that the first fix left. **State:** fixed.

**How it showed.** The runbook's upgrade leaves the primary alone for a time. A guest rewrote an ext4 extent block then. After a read error of 1 s, or damage, on the primary, the secondary's older version replaced it, and was served.

**Cause.** A stored CRC32C that matched the peer's content was translated into that content's new checksum, although the peer had missed a write and both versions have that CRC32C.

**Fix.** A node without an intact copy does not translate its sum by a copy that has missed a write, was restored, or was rejected. A rejected block matches no CRC32C, so the peer does not serve it after a failover either.

**What I got wrong first.** I took `dirty` for a missed write. But a sole node's rejection of a damaged block makes it dirty too, and L70's script then found such a block unrepaired.
So only a dirty block that is not rejected counts as written, and a sole node postpones the rejection of such a block.

**Cost.** Until its checksum is converted, a damaged block is not repaired from a restored peer, or from one that missed a write of the same content. Its reads fail, and `repair --accept-loss` ends that.

**What it left.** A block that the old release had both written alone and rejected was still repaired from the peer's matching copy, since its files do not tell that from damage alone.
The fix of [L230](L230-upgrade-withholds-logged-write.md) has ended that, at the cost of [S179](S179-upgrade-refuses-intact-copy.md).

**Test.** Six cases of `TestDecideOnEvidenceOfEarlierFormats`. I saw the first four fail without the fix. The finder's script passes with the read error and with damage, and with an error of 20 s.
