# S350: a migration's source may stay paused after its destination has died

**Suspected by** reading. **State:** open, and not reproduced.

**How it would show.** Under `qemu-vms`, the destination's server loses power while the stopped source sends the rest of its memory. The VM then stays paused until TCP gives up, and loses nothing.

**Cause.** QEMU holds its global lock during that write, so the monitor cannot take `migrate_cancel`. The tests' remainder fits in the socket's buffer, and the cancellation then works.

**Not tried.** QMP's `yank`, which needs a QMP monitor, or closing the socket from outside with `ss --kill`.
