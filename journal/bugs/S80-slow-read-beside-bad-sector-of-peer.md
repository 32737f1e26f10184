# S80: slow read beside bad sector of peer

**Found by** a model that tested the fixes of S75 and L102. **State:** fixed.

**How it shows.** A read of slow bad sectors takes minutes, and excludes the peer again and again, if the peer cannot read another block of that request.

**Cause.** `replication/slow_read.go` fetches the range as a whole, so one error falls back to the comparison of the whole request.

**Fix.** After an error, it fetches block by block, and reads locally only the blocks that the peer cannot read. The local checksums still prove each block. That costs up to 32 further round trips.

**Test.** `TestGuestReadsSlowSectorsBesideUnreadableBlockOfPeer`. If the peer's bad sector is slow too, the finder's script takes 21 s.
