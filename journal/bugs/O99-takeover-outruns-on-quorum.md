# O99: with unequal timeouts, the takeover outran `on_quorum`

**Found by** a model that tested the fixes on the clients' side.

**How it showed.** The primary had `peer_timeout` 2 s, and the secondary `takeover_timeout` 3 s. When the primary was cut off, the secondary ran `on_promote` after 3.0 s, and the primary suspended its VMs after 3.9 s.

**Cause.** Each node checked its own two values, but the race is between the primary's `peer_timeout` and the secondary's `takeover_timeout`.

**Fix.** Each hello says how long the receiver must wait for the sender: six times the sender's `peer_timeout` if it has `on_quorum`. The secondary waits at least that long, and keeps the value in the run directory for its next process.
This replaces the refusal of a short `takeover_timeout` beside the hook, which also made `status` and `vms stop` fail on a `node.toml` of an earlier release.

**Cost.** With such settings, the takeover from a dead primary is later than `takeover_timeout` says.

**What remains.** By reading: a primary that restarts with a longer `peer_timeout`, and is cut off before its first hello, is given the time of its earlier settings.

**Failed attempt.** Twice `peer_timeout` for a primary without the hook. Nothing needs that wait, and it failed `TestTakeoverWaitsForLease`, whose takeover is deliberately early.

**Test.** `TestSecondaryWaitsForSlowerPrimaryToSuspendGuests` in `test/simulation`.
