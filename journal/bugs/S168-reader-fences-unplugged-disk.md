# S168: a reader fenced the QEMU of an unplugged NBD disk

**Found by** a model that tested the clients with real file systems. The fix of [L129](L129-second-connection-ends-fencing.md) had caused it. **State:** fixed.

**How it showed.** A QEMU reconnected after a daemon restart under load, and later unplugged the disk. After `qemu-img info` on the volume, that QEMU could never attach it again.

**Cause.** A reconnection looks like a second disk, so the process stayed recorded as one that may repeat a write. Each tool's connection is writable, so it began a generation, which fenced that process.

**Fix.** The process is still fenced, but the record keeps the write count with which the tool's generation began. The process may attach again if that count is unchanged and no tool is connected.
Its connections are then counted as before, so a later writer still fences it. Any other generation or term ends the exception, and so does a daemon that cannot map the write count.

**Rejected.** Comparing the count while a tool is connected: its write may have passed the check of its grant without having raised the count.
Beginning the generation at the tool's first write would put a lock on the write path.

**Cost.** While a tool is connected, such a QEMU waits for up to 5 s and is then refused. It may try again. Another VM still fences it even without a write, as the manual says.

**Tests.** `TestToolThatOnlyReadsDoesNotFenceDetachedVM`, `TestDetachedVMStaysFencedIfAnotherClientMayHaveWritten`, `TestDetachedVMIsRefusedWhileToolIsConnected`.
