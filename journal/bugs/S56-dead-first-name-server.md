# S56: dead first name server

**Found by** a model that followed reports from the field.

**How it shows.** With host names and a dead first name server, a restart fails over, and the nodes never reconnect.

**Cause.** The dial timeout of 1 s in `transport/tcp_network.go` includes the lookup, and the resolver asks its second server after 5 s.

**Fix.** The package `dialer` looks a name up outside the timeout of the connection, for the peer and for the witness. A dial waits 100 ms for the lookup, and then uses the addresses of the previous one. The peer's addresses are kept in the run directory, because a restarted primary must send its first progress notice within `takeover_timeout`, which is shorter than the resolver's 5 s. A longer timeout alone would have left that failover.

**Test.** `TestDialUsesStoredAddressWhileLookupFails`, and the tests of `internal/dialer`.

**Cost.** With a slow resolver, the first dial after a name has moved goes to the old address. The witness's addresses are not kept across a restart, so its first connection still waits for the resolver.
