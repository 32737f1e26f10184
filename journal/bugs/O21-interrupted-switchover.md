# O21: a daemon restart during a switchover left every VM off

**Found by** a model that tested the hosts. The guests finished their shutdown, nothing started them, and the pair was healthy.

**Cause.** That the node had asked a VM to stop was kept only in memory, and was dropped when the switchover failed. So a guest that was still shutting down counted as powered off
by its user. That also happened without a restart, if `on_demote` failed after it had pressed the power buttons.

**Fix.** The attachment record keeps the request. For 10 minutes after the failure, the node runs `on_promote` when such a VM exits. `vms stop` withdraws the request.
A planned `on_demote` now dies with the daemon, since it would force off the restarted VMs at its timeout. That reaches only the hook's first process.

**Cost.** A VM that ignored the button, and that its user powers off within those 10 minutes, starts again: the node cannot tell the two apart. A guest that needs longer stays off.

**Tests.** `TestVMsStartAgainAfterARestartDuringASwitchover`, `TestVMThatOutlastsAFailedSwitchoverStartsAgainUnlessAnOperatorStopsIt`.

**Rejected.** Repeating the planned `on_demote` would force off VMs that could have kept running.
