# O77: the quarantine counts refused bytes again at each attempt

**Seen once by** a model that tested the fixes of the catalog. It has no script. **State:** open. No fix has been tried.

**How it shows.** While a repair waits for room, the bytes that the quarantine could not keep grow at each recheck of the same blocks.
