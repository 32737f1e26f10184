# L719: `allow-restore` outlasted a write

**Found by** a model that wrote none of the code. **State:** fixed. 0.5.0 has it.

**How it showed.** After `volume allow-restore` on node a, a client of node b wrote to the volume. A stale save was then restored on a, and overwrote that write. A write on a connection that was already open did the same.

**Cause.** The permission was a flag of one node, which only a new local connection cleared.

**Fix.** The command has the primary store a save ID, as a save does, and keeps that ID for the node's next client. The restored VM claims by it, on the path of any loaded VM, so whatever makes a save stale ends the permission.
A VM without the `dbus-vmstate` object is refused when it connects, so that a migration's source keeps running. For a VM whose `-incoming` is hidden, the grant of its token compares the IDs.

**Test.** `TestAnyWriteEndsAllowRestore` fails without the fix.

**Cost.** There is a new call between the nodes. The command needs a serving primary, and refuses a volume that a VM of the other node has.
