# An interrupted node kept its unwritten promotion

**Found by** a model that tested the fixes of L132 and S87.

**How it showed.** Node a was promoted without the witness, and then hung in its start, or was restarted out of a pause. Node b was promoted, acknowledged writes and stopped.
Node a replaced b's record at the witness, and served old data. The same followed an outage of 3.5 s in which b took over by itself.

**Cause.** Only the length of the outage decided, and a start or stop counted as service however long it hung. A takeover also needs less than the 4 s after which a promotion lapses.

**Fix.** After any restart, or a pause of 1 s, the promotion replaces a record of the peer only if the node had seen that very lease before (`checkRivalLease`). Otherwise it lapses, durably.
It also does not prevail over a peer that began to serve before the interruption ended (`History.ResumedAt`). A paused node asks the witness before it serves again.
A promotion of the peer that the witness does not hold leaves no such evidence. For that case, a start or stop that makes no progress for 4 s counts as an outage.

**Cost.** A node that was promoted without the witness beside a dead sole node, and has restarted or paused since, stops when the witness returns. It needs its peer or another `promote --force`.
So does any such node whose start reads whole volumes for 4 s.

**What remains.** After an interruption of less than 4 s, a node that reaches neither its peer nor the witness serves again, and stops when it reaches either. To it, a takeover meanwhile equals an ordinary restart.
The model in `spec/promotion` lacks the new rule.

**Tests.** `internal/membership/interrupted_promotion_test.go`. Only the finder's script covers a hung start and a restart out of a pause.
The remainder is the expected failure `L191-promoted-node-restarts-across-takeover.py`.
