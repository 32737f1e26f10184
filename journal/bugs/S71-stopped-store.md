# S71: a stopped store process caused a failover, or hung a VM

**Found by** a model that tested the clients after the fix of [S31](S31-vm-loses-disk.md), which added that process.

**Symptom.** After SIGSTOP of `twindisk fd-store`, the next start of the daemon blocked for 5 s, and the peer took over. On a sole node the VM hung, and `status` had no problem about it.

**Cause.** The daemon waited for the process's table, and then only unlinked its socket. The process kept the VMs' sockets open, so QEMU never reconnected.

**Fix.** A starting daemon sends the process SIGCONT, and any daemon kills a process that it abandons. The process calls `listen` itself, so that `SO_PEERCRED` names it.
A signal goes through a pidfd, and only to a process with the store's command line.

**Rejected.** A shorter timeout: on a busy host it would kill a healthy store, which can cost a paused VM its disk.

**What remains.** A process that SIGCONT does not resume, as under a debugger, still delays the start by 5 s, which can cause a failover. It is then killed.

**Tests.** `TestNextDaemonResumesStoppedProcess`, `TestFailedProcessIsReplaced`.
