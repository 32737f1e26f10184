# O39: a VM that powered off during a daemon restart was started again

**Found by** a model that tested the clients after the fix of [S31](S31-vm-loses-disk.md), which caused it.

**Symptom.** A guest powered off, or its QEMU got SIGTERM, while the primary's daemon was down. The next daemon's `on_promote` booted the VM again.

**Cause.** The exiting QEMU blocked on its stored connection. So it still owned its volume when the daemon listed the powered-off volumes, and had exited when the hook looked.
The same race had existed before, for a few milliseconds, and for as long as the hook was retried.

**Fix.** `on_promote` also gets the volumes of the VMs that still run in this term, unless a switchover has asked them to stop. The hook has no reason to start those.
The list of `on_check` is unchanged.

**Cost.** A hook of one's own must not take the list of `on_promote` as proof that a VM is off.

**Test.** `TestVMThatExitsDuringRestartStaysOff`.
