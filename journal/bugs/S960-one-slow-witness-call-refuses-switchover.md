# S960: one slow call to the witness refused a switchover

**Found by** a model that traced failures of `MakePrimary` and two other tests on a slow disk.

**How it showed.** One sync of 1.5 s at the witness made `switchover` fail, with `--restart-vms` also after the VMs had been shut down.

**Cause.** A call to a witness that has been quick times out after 1 s, so that it is soon repeated with 5 s. The switchover took that first timeout for an outage.

**Fix.** The node waits up to 7 s for a successful call of both nodes: at the start, and again before it holds the guests' requests.

**Cost.** Beside a real outage, the refusal takes 7 s. If the outage begins while `--restart-vms` stops the VMs, they stay off for that much longer.

**Test.** `TestSwitchoverWaitsForTheWitnessAfterOneFailedCall`, in the simulator.

**What remains.** A call that fails while the requests are held still ends the switchover, so that the guests do not wait.
