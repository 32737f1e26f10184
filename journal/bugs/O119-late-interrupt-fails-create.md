# O119: late interrupt fails create

**Found by** a model that tested the last fixes. **State:** fixed.

**How it showed.** Ctrl-C just after the node's reply made `volume create` fail with "context canceled", although the volume existed.

**Cause.** `printVolume` read the status with the cancelled context, and returned the bare error.

**Fix.** It ignores the cancellation, and any other error says that the command succeeded. That covers `adopt`, `import` and `resize` too. The command then waits for the status, 5 s if the node does not answer.

**Test.** `TestCancellationAfterReplyDoesNotFailVolumeCommand`.
