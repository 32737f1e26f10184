# S660: a primary with a hung image excluded its healthy peer

**Fixed.** Found by a model that wrote none of the code, on 0.5.0.

**How it showed.** The primary's image hung in a write-back, or its checkpoint did. The secondary closed the connection after 5 s, the primary excluded it, and no request was answered.

**Cause.** A primary resigned only if a guest's write waited for its disk, so that a slow sector would not move the role. The secondary closed for any stall, and must wait for the lease, so it lost the race to the witness.

**Fix.** A disk *hangs* if it has stalled and anything but a read waits, or if reads have stalled for six timeouts. A primary then resigns, and reports no stall above the timeout before that. A node whose disk hangs postpones every exclusion, [for a limited time](S1052-hung-write-back-blocks-takeover.md), which covers a witness that returns late.

Counting only write-backs and checkpoints, as proposed, would leave the same outage for an idle image under verify's read.

**Cost.** If only reads hang, guests wait for 30 s. If one image hangs and the peer dies before the handover, the takeover waits for three timeouts.

**Test.** `TestPrimaryWithHungImageNeverExcludesItsPeer`, with the fault points `hung-node-excludes-peer` and `stalled-read-ends-connection`. `TestGuestsOutlastAFaultOfThePrimarysImages` has real processes.

**The finder's script.** It, `--checkpoint` and the control pass. The first failed after the outdated replica was removed, and before this fix.
