# O922: the API's `stop` had the code `failed` during a failover

**Fixed.** Found by a model that wrote none of the code.

The guide's loop gave up, and the survivor booted the VM. A `switchover` with an unknown mode was carried out. The API was never released.

**Cause:** calls between the nodes carried only an error's text, and a lost connection had no code. Nothing validated the mode.

**Fix:** both connections carry the code of an error. A forwarded VM command or switchover returns it, or `unavailable` if the connection fails. An unknown mode is an `invalid-request`.

**Tests:** `TestVMOfAnAbsentPeerIsNeitherStoppedNorUndefined`, `TestFailedCallsLeaveTheConnectionOpen` and `TestServerFollowsTheDescription`.

**Left:** some missing names and invalid values still have the code `failed`, in `start-vm`, `attach-volume`, `allow-restore`, `create-snapshots`, `set-resync-min-rate` and `run-verify`.
