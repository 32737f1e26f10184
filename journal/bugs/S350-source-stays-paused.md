# S350: a migration's source stayed paused after its destination had died

**Found by** reading. **State:** fixed.

**How it showed.** Under `qemu-vms`, the destination's server went silent while the stopped source sent the rest of its memory. The VM then stayed paused until TCP gave up, and lost nothing.
The step `sending` of `TestOneVMRunsWithEveryWriteAfterAFaultInAMigration` reproduces it: without the fix, the guests had not resumed after 90 s.

**Cause.** QEMU holds its global lock during that write, so the monitor cannot take `migrate_cancel`. At the other steps, the remainder fits in the socket's buffer.

**Fix.** If the monitor of an abandoned migration does not answer, the check closes the connection with `ss --kill`. That needs root, as the hook service has. The tokens decide which end may run, as after any network failure.

**Rejected.** QMP's `yank` needs a second monitor for each VM, whose events something must read.

**Second reader,** a model that wrote none of this: the closing is confirmed, by reading. The new step runs in the default sample of that test.
