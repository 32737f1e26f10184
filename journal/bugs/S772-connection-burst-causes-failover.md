# S772: a burst of NBD connections causes a failover

**Found by** a model that wrote none of the code, on 0.5.0. **State:** open. No fix was tried.

**How it shows.** One client opens 4,000 connections to 40 volumes at once. The primary's control loop hangs for 13 to 51 s, and the secondary takes over, in 4 of 5 runs. 1,500 connections passed.

**Cause.** Each connection becomes a client before `mergePlainTool` merges it, and `storeRecord` encodes all clients several times for each, on the control loop. That is quadratic.

**Proposed fix.** Join the volume's pending grant, and store once for each turn.
