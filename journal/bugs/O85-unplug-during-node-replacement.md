# O85: a disk that was unplugged soon after its plug stayed attached

**Found by** a model that tested the fixes of the hooks. An NBD disk is unplugged 0.3 s after its plug. The volume cannot be deleted, and a switchover kills the domain, which has no disk of the node. The second fix of K02 caused it.

**Cause.** The hook replaces the disk's block node in six QMP commands. If the unplug came between them, a node that libvirt does not know kept the connection.

**Fix.** A marker stays until the replacement is complete. After a failure, and at each check while the marker exists, the hook deletes both nodes if libvirt no longer has the disk. That also covers a hook that was killed between two commands.

**What remains.** After an incomplete replacement, a later unplug releases the volume only at the next check, up to 5 s later. A demotion in that time kills the domain.

**Tests.** `TestUnplugDuringNodeReplacementLeavesNoNode` unplugs before each command. `TestUnplugAfterIncompleteNodeReplacementLeavesNoNode`.
