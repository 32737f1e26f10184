# S75: a guest's read of a slow bad sector failed beside an intact copy

**Found by** a model that tested the fixes of L45 and S69. The latter had caused the EIO.

**How it showed.** One sector of the primary failed its read after 7 s. A guest's read of 128 KiB failed with EIO after 21 s, and the healthy peer was excluded three times.
With 12 such sectors, writes behind the read waited for 98 s, or for 56 s in a pair that showed healthy if each read took 4 s.

**Cause.** The read's recovery examined the whole request locally again, under the read's lock, and the guest's own read taught the replica nothing.
Each slow read ended the connection. The first attempt without a stall began while the peer was excluded, and its verdict was final.

**Fix.** A guest's read follows the scans' rule that slow reads do not add up under one lock, in `replication/slow_read.go`. A read that fails slowly marks its blocks as slow.
For such blocks the recovery fetches the peer's content, and checks it against the local checksums like a local read. A background task then reconciles one block at a time.
If the link has ended within the last minute, the read first waits up to 10 s for the peer. The finder's script now measures one slow read, for 1, 2 or 12 sectors.

**Cost.** One clock reading for each read. The report and the repair follow the read, by one more slow read for each sector. In the first minute after the peer's loss, the EIO of a slow bad sector comes 10 s later.

**Tests.** `TestGuestReadsSlowSectorsFromPeer` in `test/simulation` fails without the fix. `TestGuestReadOfSlowSectorSucceedsWithPeer` and `TestGuestReadOfSlowSectorFailsWithoutPeer` cover single blocks.

**Rejected.**

- Reconciling block by block within the guest's request. The request would still wait for the sum, with its lock held.
- Counting a block as unreadable after a guest's slow read. A node that serves alone would lose the second attempt, which cures a transient error.

**What remains** (by reading; no variant of the finder's script shows it).

- If the peer cannot supply the blocks, because it is away, fails the fetch too, or the blocks await a comparison, the read examines the whole request as before.
  Several slow sectors then add up, and may end the connection several times. The read waits for the peer four times at most, and may then still fail.
- Each guest's read of a slow sector before its repair reads the local disk first, so it ends the connection again.
- The background repair ends at a switchover, or if the peer stays away for 10 s. The next read or verify then reports the sector.
