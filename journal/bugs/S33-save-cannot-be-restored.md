# S33: a VM that was paused while its daemon was down could not be restored

**Found by** a model that tested the clients.

**Symptom.** The save succeeded, and the restore failed with `last_avail_idx` behind `used_idx`.

**Cause.** On a reconnection QEMU starts the device although the VM is paused. The daemon completed the ring's requests, and the save then stored the index from the disconnection.

**Fix.** That of [S31](S31-vm-loses-disk.md), with the same cost and remainder: QEMU no longer reconnects. Its pause waits for the next daemon, which answers `GET_VRING_BASE`.

**Test.** `TestVMPausedWhileDaemonIsDownIsRestored`.
