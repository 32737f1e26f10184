# A command that was cancelled while it connected said that the node had exited

**Found by** the campaign's `cancel-*` faults, in three of their first six runs.

**How it showed.** A command that was cancelled within a few hundred microseconds of its connection failed with "the node exited before it answered,
so the operation may or may not have taken effect". The node ran, and had received nothing.

**Cause.** The client cancels by shutting down the writing side of its connection, and could do so before it had written the request. The node closes such a connection
without an answer. The client recognized that only by the `EPIPE` of its write, but its reader could see the end of the input first.

**Fix.** The client forwards a cancellation only after its first write, so the node answers.

**Cost.** Such a command now reaches the node, and may be past cancelling there, as after a slightly later Ctrl-C.

**Rejected.** A flag that says whether a write had begun at the shutdown: a write that has begun may still find the socket shut down.

**Test.** `TestCallCancelledWhileItConnectsReportsTheCancellation` failed in five of five runs before the fix.
