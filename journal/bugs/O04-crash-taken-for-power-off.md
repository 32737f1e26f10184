# O04: crashed VMs counted as powered off

**Found by** a model in an earlier round. With 38 of 40 QEMU processes killed, the pair was healthy. So was a pair with VMs and no hooks.

**Cause.** Any VM that had run and no longer had its volume counted as powered off.

**Fix.** QEMU stops its queues, or sends NBD's disconnect request, before an orderly exit. The attachment record keeps whether that has happened. `on_check` is not told that a crashed VM is off,
so it is a problem on both nodes. It is still not restarted by itself. `vms stop` records its request first (O47), so a VM that it forces off is no crash.
A node that has VMs and no `on_promote` warns. That is no problem, because an operator may restart VMs with other tools.

**The paused VM.** A pause and a power-off both end with GET_VRING_BASE and a closed socket. So the daemon keeps a pidfd of each volume's latest VM, and an exit status other than 0 is a crash too. That costs one descriptor for each such volume.

**What remains.** A pidfd has the exit status only from Linux 6.15 on. On an older kernel, or while the daemon is down, the kill of a paused or rebooting vhost-user VM still counts as a power-off. Without `on_check`, no crash is reported.

**Rejected,** without a trial: the time between the stop and the close (a VM may be killed at once, and libvirtd may end one late), the flags in `/proc` (they vanish when the process is reaped), and QEMU's leftover PID file (it would serve only `qemu-vms`).
libvirt knows the reason, but forgets a transient domain, so the hook would need a permanent listener for its events.

`fd-store` could read the exit status from the stored socket while the daemon is down, and leave it in a file. That needs as recent a kernel, and a wait for the process to be reaped, and was not built.
Before Linux 6.15, a paused VM that is ended and one that is killed leave the same: a stopped device, a closed socket and no process.

**Closed in 0.5.0.** [The shipped hooks tell the reason](../design/per-vm-hooks.md), and the node reads no exit status.

**Tests.** `TestExitReasonIsKnownWithoutTheDaemon`, `TestCrashIsAProblemAndPowerOffIsNot`, `TestVMsThatAnOperatorForcesOffAreNoProblem`, `TestVMWithoutHooksIsAWarning`.
