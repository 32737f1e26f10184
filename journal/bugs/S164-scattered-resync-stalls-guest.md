# S164: a scattered resync held a guest's write behind 500 disk writes

**Found by** a model that checked histories against the promises. **State:** fixed. It came with the fix of [S159](S159-scattered-resync-waits-for-each-commit.md), and was never released.

**How it showed.** The secondary had missed every second block, and its disk completed 100 writes a second. A guest's write to another block took 5.2 s.

**Cause.** Each of the 32 or more chunks in flight ran its 16 copies at once, and the pacer counted it as one write.

**Fix.** A node runs at most 16 copies in the background of their chunks. A chunk that finds none of those free runs its next copy itself. The guest's write then took up to 0.8 s.

**Cost.** Beyond the first 16, the copies of a chunk wait for one commit after another again, which they share with the other chunks.
Without guests, a resync of 16,384 alternating blocks took 7.1 s instead of 4.3 s with 2 ms for a write of metadata, and 10.6 s instead of 2.8 s with 10 ms.
Beside a guest, where few chunks are in flight, three comparisons gave 29, 35 and 40 s against 20, 40 and 41 s. Each is one run on an overloaded host.

**Rejected.** Weighing a chunk by its copies. The gap after a chunk grows with its weight, which by reading would undo the fix of S159 beside guests.

**Test.** `TestScatteredResyncBoundsItsWritesInFlight`, with 544 writes in flight before the fix and 75 after it. Its first bound of 64 forgot that a scan of slow chunks reaches 64 chunks by itself.
