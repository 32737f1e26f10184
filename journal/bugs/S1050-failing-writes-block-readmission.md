# S1050: a guest's failing writes kept a sole node from readmitting its peer

**Fixed.** Found by a model that wrote none of the code. 0.5.0 has it too.

**How it showed.** The sole node's image failed writes, and its guest kept writing. The healthy peer stayed `resyncing` for as long as that lasted.

**Cause.** Each failed write made its blocks unsynced, and a resync ends only at an instant without such blocks.

**Fix.** If the peer has the record of a failed write, the blocks that were equal before are deferred instead. Both nodes then have the same previous content and the same open record, so either can decide them, as for a write that fails just after the resync. Blocks that the peer lacks stay unsynced, and that set now only shrinks.

Holding the volume's writes for the last scan, as proposed, was not tried: a held write keeps its lock, which the scan needs.

**Test.** `TestFailingWritesDoNotDelayReadmission`, with the fault point `failed-writes-prolong-resync`.
