# A restart of the lease holder's daemon let a mistaken promotion win

**Found by** a model that tested the fixes of L94 and L95.

**How it showed.** Node a served throughout, and b was forced by mistake. After one short restart of a's daemon, the nodes met. Node b served old data, and `status` advised discarding a's writes.

**Cause.** The time of a's first service belonged to the process, so each restart counted as a return.

**Fix.** A new process takes that time from its instance's lease at the witness if it started less than 4 s after the last renewal (`inheritServingTime`). A release keeps both times.
`promote --force` watches for at least 4 s, so such a node was not down throughout any watch. Also, a node that serves when it adopts its peer's promotion is marked as contested, so its writes are not called disposable.

**Later.** A longer outage or a reboot of a still counted as a return. The histories of [L107](L107-earlier-promotion-of-returning-peer.md) replaced this fix: both nodes now stop then
(`TestPromotionBesidePeerThatRebootsStopsBoth`). If b has written its record while a was down, it serves until a connects, and then stops (`TestWrittenPromotionStopsForPeerThatServedBesideIt`).
A node that was listed alone is always marked as contested.

**Tests.** `TestRestartOfLeaseHolderIsNoReturn` and `TestPeerThatServedBesidePromotionIsContested`. The model has the short restart as a step, but no time.

**Rejected.** The lapse of the lease is no criterion: a node can die, see its peer promoted and return within one lease.
