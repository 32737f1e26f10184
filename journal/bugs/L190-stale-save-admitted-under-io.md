# L190: a stale save was admitted after a switchover and back if its guest was doing I/O

**Found by** a model that tested the latest fixes. **State:** fixed.

**How it showed.** A VM was saved on a under I/O. After a flushed write on b, it was restored on a, whose daemon was paused for 0.3 s. In 3 of 5 runs it overwrote the later blocks.

**Cause.** That of [S120](S120-valid-save-refused-under-io.md). The guest changed its descriptor table before the node read it, so the save matched no stop. The node took it for a save from its peer, which is admitted until the term's first write.

**Fix.** A save is identified by its queues' positions again.

**Cost.** [L151](L151-stale-save-matches-later-stop.md) is open again.

**Test.** `TestStaleSaveIsRefusedIfItsGuestRunsBeforeTheQueueStarts`.
