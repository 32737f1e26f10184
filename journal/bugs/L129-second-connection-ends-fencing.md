# L129: a second NBD connection ended the fencing of its process

**Found by** a model that tested the clients. **State:** fixed.

**How it showed.** A restart had closed the connection of an idle disk. The same QEMU opened the export again, and closed it. After a switchover and back, the idle disk reconnected and overwrote a later write.

**Cause.** One `NBD_CMD_DISC` removed the whole process from the record, unless another connection was open at that moment.

**Fix.** The record counts each process's connections, and keeps it until each has ended by request. A connection that the store has kept counts once.

**Cost.** A reconnection looks like a second disk. So a QEMU that has reconnected and then unplugged the disk cannot plug it again once another VM has had the volume, or a tool [has written](S168-reader-fences-unplugged-disk.md).

**Test.** `TestClosingAnotherConnectionDoesNotEndTheFencing`.
