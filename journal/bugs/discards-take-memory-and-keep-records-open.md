# Discards took memory outside the pool, and kept other writes' records open

**Found by** a model that wrote none of the code, in a study of the limits of 0.5.0.

## Memory

**How it showed.** 200 volumes with 512 discards each took 557 MiB, and that was still rising.

**Cause.** A discard has no buffer, so only its volume's quota applied, which admitted 512. Each had a coroutine on both nodes.

**Fix.** A volume admits 64 requests without a buffer, and starts 32 zeroings at once. The first bound also covers block status.

**Result.** 200 NBD clients with 512 discards of 4 KiB each, on tmpfs, in single runs. Both nodes began at 150 to 158 MiB.

| | The primary's peak RSS, MiB | The secondary's | Discards/s |
|---|---|---|---|
| Before | 1,177 | 273 | 10,200 |
| After | 299 | 220 | 14,200 |
| With 16 zeroings at once, which halved their rate on a disk of 4 ms | 265 | 194 | 13,100 |

**What remains.** The bound is for each volume, so that memory grows with their number: by about 0.7 MiB for each. Taking it from the pool would make small writes wait for other guests' discards.

**Tests.** `TestClaimsWithoutBufferAreBounded`, `TestZeroingsInFlightAreBounded`.

## Open records

**How it showed.** After 3 s beside a long zeroing, 7,000 acknowledged writes had open records on the secondary, against the documented 10 ms. After a failover, damage to their blocks would pass as a torn write.

**Cause.** The secondary closed its records only up to `ClosedPosition`, which stops at the oldest pending one. Any slow write had that effect.

**Fix.** The timer that sends `Close` now also sends the ranges of positions that have ended behind a pending record. Both nodes drop those from their queues, which used to grow meanwhile.

**Invariant.** The secondary closes a record only after the primary has ended it, and after any `Abandon` of it, as before. The ranges go in order, and of two overlapping writes the earlier has ended first. So no checksum replaces a later one.

**Test.** `TestLongZeroingKeepsNoLaterRecordOpen`, with the fault point `pending-record-delays-later-closes`, and `TestEndedRangesCloseOnlyTheirRecordsOnThePeer`.

**Cost.** In protocol 6, `Close` has a range. A volume whose writes end out of order sends a frame for each such range, every 10 ms.
