# S198: a lost packet stalled every volume for 200 ms

**Found by** a model's stress test. **State:** fixed from Linux 6.15, and open on earlier kernels.

**Cause.** A loss at the end of a burst waits for TCP's minimum retransmission timeout, and all volumes share the main connection.

**Fix.** The connections set `TCP_RTO_MIN_US`, which earlier kernels lack. [A lossy link](../design/lossy-link.md) has the figures, and the probes that those kernels would need.
A loss still delays every volume, by 5 to 20 ms.

**Tests.** `TestBothEndsRetransmitEarly`, and the rows `T15` of `bench/rows.txt`.
