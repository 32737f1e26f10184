# S43: unaligned discard needs space

**Found by** a model that tested the clients.

**How it shows.** An unaligned discard on a full disk fails, and frees nothing.

**Cause.** `zeroUnaligned` writes each edge block, even a hole, and stops at the first error, before the aligned part.

**Fix.** The aligned part runs first. An edge whose merged block holds only zeros becomes a zeroing of that block. Skipping such an edge was rejected, because a request with FUA must also make an earlier, unflushed zeroing of it durable.

**Test.** `TestUnalignedDiscardNeedsNoSpace`.
