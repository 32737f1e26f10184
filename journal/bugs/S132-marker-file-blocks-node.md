# S132: on a hung disk, one forwarded connection blocked `status` and `on_demote`

**Found by** a model that tested the fixes on the clients' side. **State:** fixed. It came with the fix of [K14](K14-stale-vm-is-not-fenced.md), and was never released.

**How it showed.** The primary's file system was frozen, and a QEMU connected through a proxy. `status` timed out, and the VMs were not destroyed after the takeover.

**Cause.** The marker file was written under the registry's mutex, for which the hooks and `status` wait.

**Fix.** That I/O has a mutex of its own, for which only forwarded clients wait. The client is checked again afterwards.

**Test.** `TestHungMarkerFileBlocksOnlyForwardedClients`.
