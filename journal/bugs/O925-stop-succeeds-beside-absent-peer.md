# O925: `vms stop` and `vms undefine` succeeded while the VM ran on the other node

**Fixed.** Found by a model that wrote none of the code.

It took a VM on the secondary, and overlapping restarts of both daemons.

**Cause:** both commands trusted the status, in which a primary that has had no report of its peer shows no process there.

**Fix:** without a connection, the primary asks the arbiter. Until the peer has reported, or has been silent for `takeover_timeout`, both commands fail with `unavailable`. The stop is stored all the same.

**Test:** `TestVMOfAnAbsentPeerIsNeitherStoppedNorUndefined`.

**Cost:** a primary that restarts alone refuses them for `takeover_timeout`.
