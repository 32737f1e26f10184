# K05: a flushed write was undone without a report

**Suspected by** a model that reviewed the checkers ([second review](../design/checker-review.md)).

**How it showed.** A flush is acknowledged, both nodes lose power at once, and both images return to the version before the write. That version was served, and nothing was reported.

**Cause.** The entry that says that the sync has ended was committed in the background, within 10 ms. Without it, the state equals a power loss during the flush.

**Fix.** A flush or a FUA write commits the log after the image's sync, and no longer beside it. The early commit for guests that flush after each write is gone, since every record is now committed early.

**Cost.** A flush takes the sum of the two syncs, and no longer their maximum.

**Tests.** `TestFlushMakesItsResultDurable`, `TestUndoneFlushedWriteIsReported` without its former pause, and the history "Nor the return to the version before that write".

**A failed attempt.** The first version made checkpoints wait in the same way, which slowed the short resyncs of `TestShortResyncAttemptsMakeProgress` until they kept no progress. No guest relies on a checkpoint, so it still commits in parallel.
