# L79: A rejoin overwrote the named image that it should leave

**Found by** a model that tested the operator's tools.

**Symptom.** A sole node deleted a volume and created another on the same devices. After the peer's forced promotion, the deleted volume was resynced over the only copy of the new one.

**Cause.** `KeepsImage` renames only an image in the data directory, and the volume that stayed had the same path.

**Fix.** The merge gives that volume an image in the rejoining node's data directory (`vacateImage`). Cost: that directory needs the room, and no command moves the volume back to the device.

**Test.** `TestRejoinLeavesConflictingNamedImage`.

**Other attempts, and what remains.** Refusing the path would be safe too, but would leave every volume with one copy until an operator acts.
