# A promoted node served beside the lease that it had replaced

**Found by** a model that tested the fixes of L94 and L95.

**How it showed.** The promoted node b saw the returned node a renew its lease, and replaced it. Node a lost the witness just then. Both acknowledged writes for 8.5 s.

**Cause.** The fix of L94 let b swap over a valid lease, and nothing then waited for that lease.

**Fix.** The swap still happens at once, which stops the renewals. But b takes up its own lease only 10 s after the last renewal that it saw (`mustAwaitReplacedLease`).
A new process that finds a forced record under which its instance has never held the lease waits 10 s from its start. A node that stops during the wait does not release the lease.

**Cost.** The pause is about 11 s instead of two reads and a swap, even if a has stopped already. If the witness loses its state during the wait, b needs its peer or another `promote --force`.

**Tests.** `TestPromotedNodeAwaitsExpiryOfReplacedLease`, and `NO_WAIT_FOR_REPLACED_LEASE` in `spec/promotion`.
