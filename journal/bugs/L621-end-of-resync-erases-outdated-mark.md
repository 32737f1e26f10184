# L621: the end of a resync erased the mark of a failed image

**Fixed.** Found by a model that wrote none of the code, on 0.5.0.

**How it showed.** An image missed a write just before a resync ended. After a failover, 64 flushed blocks read as zeros.

**Cause.** The secondary stored `Outdated` and `Current` from two connections, without an order.

**Fix.** [The outdated replica is gone](../design/no-outdated-replica.md), which has the cost. No condition changes while a link is in use, apart from the end of its resync.

**Test.** `TestEndOfResyncDoesNotListFailedImage`, and the slow checkpoints of `TestRandomImageFailures`.

**The finder's script.** It waits for an in-sync state that must no longer come. The port has the same faults, requires every block from any node that serves, and then from the readmitted one alone. It and its control pass.
