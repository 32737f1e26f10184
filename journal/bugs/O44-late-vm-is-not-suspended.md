# O44: a VM that started after on_quorum ran on both servers

**Found by** a model that tested the hooks.

**Cause.** `suspend` ran once for each loss of quorum, and a slow libvirtd started QEMU afterwards.

**Fix.** The node repeats `suspend` 0.5 s after each run while it lacks quorum. Held requests do not expire during a repeated run, and only its failure is logged.

**Cost.** The hook runs about twice a second without quorum. A late VM runs until the next run, without a disk, even if the peer has taken over by then.

**Test.** `TestSuspensionIsRepeatedUntilQuorumReturns`.

**Rejected.** Killing `on_promote`, or one more run after it, misses a request that libvirtd has queued, and an operator's `virsh create`.
