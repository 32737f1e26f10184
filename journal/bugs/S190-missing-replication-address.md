# S190: a sole node could not start while its replication address was missing

**Found by** a model that tested network faults.

**How it showed.** The nodes replicated over a direct cable. The secondary was off, so the network manager removed the primary's address. The primary's daemon then failed at each start.

**Cause.** `bind` refuses an address that no interface has.

**Fix.** The replication and metrics listeners set `IP_FREEBIND`. They accept connections as soon as the address returns, without a retry loop.

**Cost.** A mistyped `listen_address` no longer fails the start. `node --check` still reports it, and `status` says that the peer is not connected.

**Test.** `TestSoleNodeStartsWithoutItsAddresses`. The finder's script, which also brings the address back, exits with 0.
