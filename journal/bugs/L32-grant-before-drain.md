# L32: a dead VM's held write landed after the next VM had read the block

**Found by** two models, which tested the clients and checked histories.

**Symptom.** A VM on NBD was killed while the node held its write for quorum. The next VM read the block, and later read other data there.

**Cause.** The registry freed the volume once the owner's process was gone, and waited only for a vhost-user session. A submitted write cannot be cancelled,
and reads pass held writes. A VM that took the volume from a tool that still ran had the same gap, and so had an open reader after a vhost-user VM.

**Fix.** All connections of a volume share a `drain.Barrier`. While a connection that is closed, or has lost its grant, has submitted writes, no request of
another connection is admitted. The barrier polls the sockets of the other writers, so it does not depend on the order of events.

**Rejected.** Delaying the grant itself. That misses connections that are already open, and a write can be held for longer than a negotiation may take.

**Cost.** The next client's reads wait for the held writes, for up to `io_hold_timeout`. One `poll` for each request while another connection has writes in progress.
A volume's only connection makes no further system call.

**Tests.** `TestHeldWriteOfEndedSessionPrecedesLaterRead`, `TestReadWaitsForSubmittedWriteOfClosedConnection`, `TestRequestsWaitForAllWritesOfEndedConnection`.
