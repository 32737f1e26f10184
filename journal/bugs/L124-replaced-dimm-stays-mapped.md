# L124: a replaced DIMM stayed mapped, so wrong bytes were written

**Found by** a model that tested the clients. A guest unbound its disk's driver, a DIMM was replaced by one of equal size, and later writes took their bytes from the removed DIMM.

**Cause.** With `CONFIGURE_MEM_SLOTS`, QEMU sends no change while the device is stopped. At the start it compares regions by addresses and size (`scrub_shadow_regions`), and the new DIMM repeats all three.

**Fix.** After a reset, a table of several files is used again only if `/proc/PID/maps` shows each file at its address. Otherwise the daemon closes the connection at `GET_INFLIGHT_FD`, and QEMU sends its whole table on the next one.
QEMU waits for that reply before any queue starts, and has already set `vhost_dev.vdev`, which 7.2 needs in order to reconnect. A front end without a process ID could not reconnect after a reset, so it is not offered the feature.

**Cost.** A QEMU of another user, with DIMMs or NUMA nodes, needs `reconnect`, and waits a second and logs errors at each reset. One outside the daemon's PID namespace has 8 regions.

**What remains.** A driver that stops the device by clearing `DRIVER_OK`, without a reset, is not covered. The virtio specification forbids that.

**Tests.** `TestModuleThatIsReplacedWhileTheDeviceIsReset`, `TestResetClosesTheConnectionOnlyIfARegionMayBeStale`. By hand, QEMU 7.2 and 10.0 of another user each survived 10 such closes, with a pause, a second reset, or a daemon restart or crash during the reconnection.

**Rejected.** Dropping the feature limits every VM to 8 regions. A lock on the file would show whether anyone still holds it, but another stopped back end may.
