# O04: crashed VMs counted as powered off

**Found by** a model in an earlier round. With 38 of 40 QEMU processes killed, the pair was healthy. So was a pair with VMs and no hooks.

**Cause.** Any VM that had run and no longer had its volume counted as powered off.

**Fix.** QEMU stops its queues, or sends NBD's disconnect request, before an orderly exit. The attachment record keeps whether that has happened. `on_check` is not told that a crashed VM is off,
so it is a problem on both nodes. It is still not restarted by itself. `vms stop` records its request first (O47), so a VM that it forces off is no crash.
A node that has VMs and no `on_promote` warns. That is no problem, because an operator may restart VMs with other tools.

**What remains.** A vhost-user VM that is killed while it is paused or rebooting has stopped its queues, and counts as powered off. Without `on_check`, no crash is reported.

**The paused VM is still open.** A pause and a power-off both end with GET_VRING_BASE and a closed socket, so the daemon needs other evidence. These were considered, and none was tried:
the time between the two (a VM may be killed at once, and libvirtd may end one late), the exit status (the daemon is not the parent), and QEMU's leftover PID file (it would serve only `qemu-vms`).
libvirt knows the reason, but forgets a transient domain, so the hook would need a permanent listener for its events.

**Tests.** `TestCrashIsAProblemAndPowerOffIsNot`, `TestVMsThatAnOperatorForcesOffAreNoProblem`, `TestVMWithoutHooksIsAWarning`.
