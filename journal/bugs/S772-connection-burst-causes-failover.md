# S772: a burst of NBD connections causes a failover

**Found by** a model that wrote none of the code, on 0.5.0. **State:** fixed.

**How it shows.** One client opens 4,000 connections to 40 volumes at once. The primary's control loop hangs for 13 to 51 s, and the secondary takes over, in 4 of 5 runs. 1,500 connections passed.

**Cause.** Each connection becomes a client before `mergePlainTool` merges it, and `storeRecord` encodes all clients several times for each, on the control loop. That is quadratic.

**Fix.** In `serve/holder`:

- A plain tool is no longer stored. The next daemon had always dropped it.
- The plain tools of a volume queue, and ask the primary one at a time, at most one in a turn of the loop. So a report lists at most two for each volume. The hold timeout counts from a connection's arrival.
- A store encodes only the clients and grants that differ from their cached encoding. Every other client is still stored before each call or reply that depends on it.

Joining a pending grant, as first proposed, was not built: a connection would get a decision that predates it. Storing once for each turn would let a reply precede its store.

**Tests.** `TestBurstOfToolsStoresNothingAndKeepsReportsShort`, `TestQueuedToolsWaitForAPrimaryTogether` and `TestStoreEncodesOnlyWhatHasChanged` each fail without their part.
The original script exits with 1 on bbcee094. It now exits with 0 (2 of 2, and the control), and the other guest waited at most 108 ms.

**Cost.** A plain tool yields once before its call, which takes up to 0.5 ms on a busy node. [The limit of 1,024 volumes](../design/many-volumes.md) has the related changes.
