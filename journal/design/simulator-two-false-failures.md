# Two failures of the simulator in which the product was right

Both come from 50,000 seeds of `TestRandomFaults` on b3625e5, with `-min-storage-faults 3`. On that commit, each passes with its correction.

## Seed 60006351: a report of `unverified` counted as false

A sole node's write-back failed on a full disk. It readmitted its peer, which took over. The node then lost power, and a block of which its log still held a payload was damaged.
Its replay saved that content and reported `unverified`, as format 4 specified: it cannot tell damage from a torn write-back.

The oracle assumed that a payload is released once the peer holds the write. It now allows that report for a block that had a payload when a change of the volume's image failed, until the pair is in sync again.
It still requires the quarantine. `TestOracleAllowsReplayConflictAfterHandover` failed before, and `TestOracleLimitsReplayConflictToUnreleasedPayload` shows the limits.

Seed 71023323 on 4561112 failed by the same assumption, with a stale read. Such a node was forcibly promoted, and replayed its payload over a hole. The oracle had kept a later zeroing that the node had missed, because its image seemed to hold it.
It now gives up that write like any other that the promoted node has missed (`TestOracleAllowsReplayAtPromotionAfterHandover`).

## Seed 60031965: a refused `verify run`

The last fault reset a lane that had never carried a payload. No node reads such a lane, so the pair stayed in sync. Eight seconds later, in the final checks, the first payload ended the link.
The pair reconnected within 25 ms, but was still resyncing at the next `verify run`.

`endFaults` now resets the main connection of such a link, so that the fault takes effect before the checks. The product must still notice every other reset by itself.
`TestEndOfFaultsLeavesNoResetLane` failed before. `TestWriteOnResetLaneReachesBothNodes` covers the late discovery.

**Not done.** The primary could read each lane from the start. Behind a proxy that closes idle connections, an idle pair would then reconnect for ever.
