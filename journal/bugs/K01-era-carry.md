# K01: the counter of a position carried into its era

**Found by** three models that read the code, and confirmed with a patched simulator. **State:** fixed. It was not run on the real programs, where it takes 2^32 writes to one volume on one connection: 100 days at 500 writes/s.

**How it showed.** After the carry, a crash or a power loss gave false `checksum-mismatch` reports, or a node called itself rolled back and the pair never recovered.

**Cause.** A mirrored write tells each node that the other has committed the start of the write's era, and a checkpoint covers only its own era. Both hold only for an era that a connection started.

**Fix.** The primary ends the link before it gives a guest's request one of the last 2^30 positions of an era. The nodes reconnect at once, which starts a new era for every volume, and the term stays.
Repairs and checkpoints take positions too. They are not checked, since they cannot use up the reserve between two requests of a guest. A sole node's counter may still carry: its writes make no claim about the peer.

**Cost.** One reconnection for each 3.2 billion writes to the busiest volume, and one comparison for each write.

**Tests.** `TestConnectionIsRenewedBeforeItsEraEnds` in `test/simulation` fails in 8 of 8 seeds without the fix. `TestRandomFaultsAtTheEndOfAnEra` injects faults at the reserve's start, and at a sole node's carry; 2,500 seeds pass.

**A wrong test.** The first version of the random test moved a connected primary to within 8 positions of the carry. At least 17 of 1,500 seeds failed without the fix, and one with it: a resync's repairs carried.
The fixed code cannot reach that state, because the test had jumped over the reserve. So it now jumps to the reserve's start, unless the node is alone.
