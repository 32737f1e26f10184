# O1291: `switchover --restart-vms` returned before a VM had started

**Found by** a model that ran `test/servers` with 14 tests at once on 5 CPUs. `TestSwitchoverRestartsOnlyTheVMsThatRan/libvirt-domains` failed once.

**How it showed.** Run on the node that became the primary, the command succeeded while the VM had no process. The pair would still have started it. No data was at risk.

**Cause,** by the logs and by reading. The command read the status 3 ms after the promotion. A new connection has no description of the peer's server until the next tick,
so the status used the VM list of an earlier heartbeat, in which the VM still ran on the former primary. No start was then awaited.

**Fix.** The command has both nodes check their VMs before it waits. **Cost:** one more run of `on_check` on each node.

**Test.** `TestSwitchoverWaitsForAVMThatAStaleStatusCallsRunning`. On real nodes under that load, 3 of 24 switchovers returned early before the fix, and 0 of 24 after it.

**What remains.** For that moment, `status` by itself can still show the stale state.
