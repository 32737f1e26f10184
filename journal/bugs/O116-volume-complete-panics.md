# O116: `volume complete` panicked

**Found by** a model that tested the fixes of the core. **State:** fixed. It was never released.

**How it showed.** The command ended with a nil pointer dereference before it did anything.

**Cause.** The fix of [L51](L51-restore-vm-over-changed-volume.md) asked the front end for the history of clients, and this command has no front end. The tests of `test/recovery` had not been run after that fix.

**Fix.** A pair without a front end has no such history.

**Tests.** The existing tests of the command, such as `TestCommandLeavesLaterWriteAfterRestoreOfMetadata`, and the finder's script.
