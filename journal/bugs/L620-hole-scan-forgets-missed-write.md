# L620: a scan of holes forgot a missed write

**Fixed.** Found by a model that wrote none of the code, on 0.5.0.

**How it showed.** The secondary's file system was full under sparse volumes. Once they had two copies again, flushed writes read as zeros after a failover.

**Cause.** The scan takes no lock, because a write that fills a hole goes to both nodes. An outdated replica could miss that write, and the scan then cleared its mark.

**Fix.** [The outdated replica is gone](../design/no-outdated-replica.md), which has the cost. A write that one node fails ends the link, and with it the scan.

**Test.** `TestListedHoleDoesNotHideFailedWrite`, and the wide writes of `TestRandomImageFailures`. Both require the exclusion that 0.5.0 does not make.

**The finder's script.** It and its control pass unchanged.
