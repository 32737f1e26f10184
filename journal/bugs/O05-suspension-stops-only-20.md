# O05: an isolated primary suspended only 20 libvirt domains

**Found by** a model in an earlier round. With 26 writing domains, `on_quorum` succeeded and 6 kept running, so they would have run on both servers.

**Cause.** `virsh suspend` holds one of libvirtd's 20 workers until the domain's held requests complete. The later calls never reached QEMU, and the hook took
their timeout for success. `qemu-vms` had the same mistake: it wrote `stop` into a pipe, and looked at nothing.

**Fix.** Both hooks send SIGSTOP, and succeed only once `/proc` shows every thread stopped. The daemon passes the volumes' owners in `TWINDISK_VM_PIDS`, read from the attachment
records, so the libvirt hook needs no answer from libvirtd, also for a hot-plugged disk or after a daemon restart. A QEMU whose command line names this node's sockets
counts too, unless libvirt says that the disk has been unplugged. Demotion sends SIGKILL first, since `virsh destroy` needs libvirtd and sends a stopped process SIGTERM first.
The units grant `CAP_KILL`, which `on_promote` does not inherit, and `on_check` fails without it. SIGCONT does not change QEMU's run state, so `qemu-vms` no longer resumes a paused VM (part of K27).

**Cost.** The daemon may signal every process. A guest's clock runs on during the suspension, so the guest may log a stall, and its watchdog may expire.

**Tests.** `TestDomainsStopWhileLibvirtIsStuck`, `TestHooksFailForAProcessThatTheyCannotSignal`, `TestQEMUHookLeavesAPausedVMPaused`, `TestOnlyHooksThatStopVMsInheritCapabilities`.
Also run once by hand under the packaged units, with QEMU as `libvirt-qemu` and libvirtd stopped by SIGSTOP.

**Rejected.** Raising `max_workers` does not help with a stuck libvirtd. The command line alone misses a hot-plugged disk, and would kill a domain whose disk has moved to another pair.
