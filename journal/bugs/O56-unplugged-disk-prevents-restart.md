# O56: a VM with an unplugged disk stays off after a failed switchover

**Found by** a model that tested the hooks. A VM unplugs a disk that its definition still lists, and the daemon restarts while the guest shuts down for a switchover. The VM stays off, and the pair is healthy.

**Cause.** `SetExpectsRestart` clears `StaysOff` only on the volumes that the VM still owns, and `listStayingOffLocked` does not group volumes by process.

**Fix.** One rule now gives both hooks their volumes: if a VM has crashed or expects its restart on any volume, no volume of its process keeps a definition off. That includes unplugged and shared ones. It has no cost.

**Test.** `TestUnpluggedDiskDoesNotPreventARestart`.
