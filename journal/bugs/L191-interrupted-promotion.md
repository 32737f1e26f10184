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

**Second fix.** After an interruption of less than 4 s, a node that reached neither its peer nor the witness still served again, although the peer had taken over.
To that node, the takeover equals an ordinary restart, so it now waits in both cases: for a confirmed record that it reads after the interruption, or for its peer (`mayHaveMissedTakeover`).
An empty or restored witness is no evidence. The cost is another `promote --force` after each restart or pause of 1 s while the witness and the peer are both away.

**Rejected on paper.** Exempting a node that was listed alone before its promotion: its peer may hold an earlier promotion at the witness, and renew that lease.
Ending the promotion at every interruption would remove more code, but would reopen [S87](S87-slow-restart-cancels-promotion.md) where the witness returns.

## Wall clocks

**Found by** reading the stated assumption that wall clocks do not jump. Unit tests showed three histories:

- A clock that stands still during an outage, as without a battery, made a reboot look like a restart. The earlier promotion then served old data.
- With both nodes down, a jump of either clock let the earlier promotion prevail and resume.
- A dead sole node whose clock stood still seemed to have served throughout a right promotion, and displaced it.

**Fix.** Only the run directory and the monotonic clock show a restart. A reboot always ends a period of service, and a promoted node that is not in service never prevails (`History.IsStopped`).

**Cost.** A promoted node that was down for 4 s no longer resumes when its peer returns as a former sole node, or with an earlier promotion. Both stop until the operator chooses.

**What remains.** The times still decide whether a node that serves continues. A jump can then keep it serving where both would have stopped, or stop the other server, which keeps and reports its writes.
Stopping both in every conflict would reopen L38 and L94 for every peer that reboots.

**Tests.** `interrupted_promotion_test.go`, `missed_takeover_test.go` and `clock_jump_test.go` in `internal/membership`, and the last two properties of `spec/promotion`. Only the finder's script covers a hung start and a restart out of a pause.
