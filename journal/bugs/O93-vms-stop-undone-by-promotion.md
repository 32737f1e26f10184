# O93: `vms stop` succeeded, and `on_promote` then started the VMs again

**Found by** a model that checked histories against every promise. **State:** fixed. 0.3.0 has it too.

**How it showed.** `on_promote` of a failover was still waiting for one VM. `vms stop` shut all VMs down, which failed that hook, and its retry started them again.

**Cause.** The command runs `on_demote` in its own process, so that it works without a daemon. The daemon knew of the stop, but did not end its own hook.

**Fix.** The daemon first kills any `on_promote`, drops its retries, and answers once no role hook runs.

A promotion or a `vms start` that began during the command still started VMs. The command now holds a lock, under which no `on_promote` begins.

**Tests.** `TestCancelledPromotionIsNotRetried`, `TestNoVMStartsDuringAStopOfAll`.
