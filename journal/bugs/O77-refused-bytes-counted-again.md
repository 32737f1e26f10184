# O77: the quarantine counts refused bytes again at each attempt

**Seen once by** a model that tested the fixes of the catalog. It has no script. **State:** fixed.

**How it shows.** While a repair waits for room, the bytes that the quarantine could not keep grow at each recheck of the same blocks.

**Cause.** The quarantine added the size of each refused request.

**Fix.** It remembers the refused blocks of each volume, and counts a block again only after it has been kept, or its volume deleted.

**Test.** `TestQuarantineCountsRefusedBlockOnce`.
