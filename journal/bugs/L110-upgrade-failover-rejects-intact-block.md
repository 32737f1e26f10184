# L110: during an upgrade, a read error and a failover left intact blocks unreadable

**Found by** a model that tested the fixes of L88 and L89. **State:** fixed for the reported cases.

**How it showed.** The primary could not read a block, so its peer was readmitted with it rejected. After a failover and the primary's return, the block was `no-good-copy`, although no byte was damaged.

**Cause.** From format 3, the returning node was rejected for being unreadable, and a rejected copy matches no CRC32C. From format 1, the copy with an unconfirmed checksum stood only while its node was listed.

**Fix.** An unreadable node is not rejected if its table has the required CRC32C, and the listed node has rejected the block and not written it since.
Beside an unconfirmed checksum, the readmitted node stores a fallback (see L109). While that lasts, it has not written the block, so the other copy stands as `unverified` even if its node was excluded.

**Cost.** One more synced log entry for each such range.

**What remains,** by reading. From format 1, a node that returns while the block is still unreadable is rejected, and loses its unconfirmed checksum. The block then needs `repair --accept-loss`.

**Tests.** `TestLastAttemptKeepsLegacyProofOfUnreadableCopy`, and three cases of `TestDecideOnEvidenceOfEarlierFormats`. The first test and the first case fail without the fix. Both variants of the finder's script pass.
