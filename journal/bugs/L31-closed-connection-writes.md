# L31: a closed NBD connection overwrote a later client's flushed writes

**Found by** three models, which tested the clients, checked histories, and acted as an operator.

**Symptom.** A client was killed with requests queued: discards of 1 GiB, writes under a limit, or writes without quorum. A second client wrote and flushed.
Up to minutes later the first client's requests ran over that data, on both nodes, with no report.

**Cause.** The connection saw the close only after it had consumed all input, and did not read while a chunk waited for admission.
All tools share one generation, so nothing fenced it.

**Fix.** A hang-up aborts the connection, which drops every chunk that is not submitted. The unread input is only searched for `NBD_CMD_DISC`, which decides
whether the client has detached. A client that has sent it and has shut down only its sending side, as libnbd does, still gets its replies.
The event of a close can arrive after another client's request. So `drain.Connection.CanSubmit` asks the kernel before a write, on both front ends, if another
connection has had a request since it last asked. Writes that are already submitted are the subject of [L32](L32-grant-before-drain.md).

**Cost.** A client that closes its socket without waiting for its replies may lose those requests, even after `NBD_CMD_DISC`, although the specification has the server handle them.
Running them would make every later client wait, for up to the request's size divided by the volume's limit. One `poll` for each write that follows another connection's request.

**Rejected.** Waiting when a client connects: the later client may have been connected all along.

**Tests.** `TestKilledToolDoesNotOverwriteLaterWrite`, `TestClosedConnectionDropsUnsubmittedRequests`, `TestClosedConnectionSubmitsNoWriteAfterLaterRequest`.
`FuzzConnection` now ends its input with `NBD_CMD_DISC`, so that its requests still run.
