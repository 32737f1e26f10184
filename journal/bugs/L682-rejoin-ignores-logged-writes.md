# L682: The comparison for a rejoin ignored the writes in the log

**Found by** a model that wrote none of the code.

**How it showed.** A pair lost power within 50 ms of small flushed writes. One node was restored and promoted. The other found its raw image equal, and discarded its writes without a command.

**Cause.** The comparison read raw images, and a start holds replayed payloads in memory until table A.

**Fix.** Each block whose payload the image lacks counts as differing, also a rejected payload's. For a volume that is not open, as after a lost catalog, each block with a payload does. The primary reads through its payloads.

**Rejected.** Only overlaying the diverged node's payloads. Nothing has ruled out that its log is a restored one, so the image may have the later write, which the overlay would hide. Where the two differ, one of them differs from the primary in any case.

**Cost.** After a power loss, the list can name blocks that the primary has. It did before.

**Test.** `TestRejoinListsLoggedWrites`, with the fault point `rejoin-ignores-payloads`.
