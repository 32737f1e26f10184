# O25: node check passes unusable configuration

**Found by** a model that tested the hosts and hooks.

**How it shows.** `node --check` passes addresses and directories with which the daemon cannot start.

**Cause.** It tests no address, and assumes that a start can create a missing directory.

**Fix.** The check binds both addresses, and accepts a port in use only if the owner of the data directory listens on it, since that may be the running node. It requires write access to both directories, and for a missing one creates and removes a directory in its nearest existing parent. The package now creates the data directory, so the check also passes before the first start.

**Test.** `TestNodeCheckRefusesUnusableAddressOrDirectory`.

**Left.** It cannot see the unit's `ProtectHome` and `ProtectSystem`, or tell the node from another process of its user.
