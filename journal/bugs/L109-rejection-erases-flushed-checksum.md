# L109: after an outage and a read error, an intact flushed block stayed unreadable

**Found by** a model that tested the fix of L58, which had caused it. **State:** see the last paragraph. Until 0.5.0: fixed.

**How it showed.** Both nodes lost an unflushed write, and one could not read the block for over 10 s. After that node's restart or replacement, the block was `no-good-copy`. With a failed sync as one of the losses, that needed no restart.

**Cause.** The readable node's rejection replaced the flushed checksum by that of the optional write. Only the other node's log showed that the write was optional, and only while that node was listed.

**Fix.** A second entry follows such a rejection, and keeps the copy's own checksum as a version at position 0, the fallback. Any synced write removes it.
The copy stands again if it matches the fallback, and the other copy is equal or an empty disk. A sole node gives no verdict meanwhile.

**Considered.** Storing no rejection is simpler, but the survivor would then serve the flushed version, and overwrite a write that its peer has kept.

**Cost.** One more synced log entry for each such range.

**What remains,** by reading. A crash between the two entries leaves no fallback, and so does the node's readmission while the other copy is still unreadable. If the other copy is damaged or a third version, reads fail until `repair --accept-loss`.

**Tests.** `TestFlushedVersionStandsIfNoNodeHasUnflushedWrite` and `TestDecideOnFallbacks`; I saw both fail without the fix. All four variants of the finder's two scripts pass.

**Closed in 0.5.0.** No power loss or failed sync drops an acknowledged write, and no fallback exists, so this history cannot occur. [L110](L110-upgrade-failover-rejects-intact-block.md) needed a comparison after the upgrade, which the converter now leaves to the earlier release. The nearest histories are `TestSoleWriteThatResyncCannotReadOutlastsFailover` in test/recovery and `TestUnreadableWriteOfFormat1OutlastsFailover` in test/upgrade.
