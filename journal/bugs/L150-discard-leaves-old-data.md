# L150: during a snapshot, a discard succeeded and left the old data

**Found by** a model that tested the fixes on the clients' side. **State:** fixed.

**How it showed.** `blkdiscard` and `qemu-io` exited with 0, and 256 of 768 MiB kept their data on both nodes.

**Cause.** A fix for [K20](K20-isolation-gaps.md) declined discards as unsupported, which QEMU and Linux report as a success. Its test checked the result below those layers.

**Fix.** That fix is undone. **Cost:** a large discard fails a snapshot again.

**Test.** `TestQueuedZeroingsShareOneMaxDelay` requires zeros after every request. The finder's script passes with its three clients.
