# O45: an NBD disk hid a missing vhost-user socket

**Found by** a model that tested the hooks.

**Cause.** An open NBD export counted as a started disk, and QEMU opens it before it waits for a socket.

**Fix.** Hooks get `TWINDISK_STARTED_VHOST_PIDS`. A VM whose definition has a vhost-user disk of this node is `waiting` until it has started one.

**Cost.** A VM that runs from NBD, and has started none of the vhost-user disks in its definition (and, since O52, on its command line), is a problem until it does or the definition changes.

**What remains.** Beside an NBD disk, a missing socket outside this node's directory is not noticed, since it may be another pair's.

**Tests.** `TestNBDDiskDoesNotHideAMissingSocket`, `TestDomainWithAVhostDiskOfThisNodeMustStartOne`.

**Rejected.** The first NBD request is no evidence, because QEMU itself reads a disk before the guest runs.
