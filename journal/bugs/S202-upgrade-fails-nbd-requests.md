# S202: an upgrade gave an NBD guest on libvirt 9.0 I/O errors

**Found by** a model that followed the runbook from 0.3.0. **State:** `node --check` names such a VM, and fails, which stops the runbook's restart.

**Cause.** libvirt passes `reconnect-delay` only from 9.2, and the hook of 0.3.0 [did not add it](K02-nbd-reconnect-under-libvirt.md). Without it, QEMU fails its requests when its connection closes.

**Fix.** The check reads the hypervisors' command lines, so it works beside a daemon of any release. It reports an NBD disk of this node that has neither the option nor the marker with which the hook records that it has set it.
It misses a hot-plugged disk, and still reports one that was unplugged.

**Rejected.** The new hook could set the delay while the old daemon still runs. That daemon does not name the NBD disks, so the hook would need code for that release alone.

**Test.** `TestNodeCheckNamesAVMWithoutReconnectDelay`. Under libvirt 9.0, the check named a domain from `virsh create`, and passed once `on_check` had run.
