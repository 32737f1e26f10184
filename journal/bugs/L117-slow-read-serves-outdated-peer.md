# L117: after an upgrade, a slow read returned the excluded peer's outdated blocks

**Found by** a model that tested the fix of S75, which had caused it. **State:** fixed.

**How it showed.** A sole node of 0.2.1 acknowledged writes, and was upgraded. One slow sector then made a read return the peer's old version of 31 intact blocks. Under a partial write, the old block was stored on both nodes.

**Cause.** The read took the peer's content if it matched the local table. But an unconfirmed checksum precedes the last write, and an old version can have the same CRC32C (L88, L89).

**Fix.** Only a confirmed checksum of the current function proves the peer's content. Otherwise the read decides its blocks as any failed read does.

**Cost.** Until a block's checksum is converted, slow sectors add up within a read, as they did before the fix of S75.

**Test.** `TestChecksumOfAnEarlierFormatProvesNoContentOfThePeer` in `internal/replica` fails without the fix. The finder's two scripts pass in all four variants.
