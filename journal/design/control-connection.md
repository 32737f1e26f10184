# The control connection as a package

**Problem.** `Pair` dialed, sent heartbeats and dispatched calls itself. One request struct and one reply struct held the arguments
of all nine procedures, so the catalog and verify could not leave `pair`. Tasks tested the session's error by hand in 24 places.

| Option | Result |
|---|---|
| `net/rpc` or gRPC | Not tried. Both need goroutines and a real clock, so the simulator could not run them |
| Cancelling a task by a panic at its next wait | Not tried. It would also unwind disk I/O that must finish |
| A scope whose waits return an error, and generic procedure values | Chosen |

A `peer.Procedure[Request, Reply]` is a value that any package declares. `task.Scope` interrupts locks, sleeps, condition waits and calls.
Disk I/O cannot be interrupted, so `Scope.Run` tests the scope before and after it.

The witness record stays a field of the message, not a notification. A handler runs after the echo, and the echo grants a lease.
So the owner must adopt the record, and be able to reject the message, first.

**Protocol version 2.** The handshake of version 1 already compared versions, so the daemon of commit 2fc8806 names both numbers too. The error
is not `transport.ErrRefused`, which would mean that the peer has stopped. Both orders of an upgrade ran against that daemon, after the witness's:

| Upgraded first | Between the restarts | Afterwards |
|---|---|---|
| The secondary | The old primary excludes it and serves | In sync, same primary |
| The primary | Its migrated record is unconfirmed, so it waits. The old secondary takes over | In sync, roles exchanged |
