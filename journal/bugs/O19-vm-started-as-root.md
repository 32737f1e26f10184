# O19: a VM that root had started ran on both servers

**Found by** a model that tested the hosts. After `twindisk vms start` as root, `on_demote` succeeded without stopping the VM.

**Cause.** The command ran the hook as its caller, and `qemu-vms` took an unreadable PID file for a stopped VM.

**Fix.** The daemon runs the hook, one at a time with the role hooks, and a demotion kills it. `qemu-vms` finds its VMs by their command lines in `/proc`,
and fails for one that it cannot stop. `vms stop` still runs in the caller, because it must work while the daemon is down. It creates no file.

**Cost.** `vms start` waits for a running role hook, and the hook gets the daemon's environment, not the caller's.

**Tests.** `TestDaemonStartsAVMForTheCommand`, `TestQEMUHookStopsAVMWithoutPIDFile`, `TestHooksFailForAProcessThatTheyCannotSignal`, `TestDemotionKillsTheStartOfAVM`.

**Rejected.** Changing the user in the command would have left the VM in the login session (O20).
