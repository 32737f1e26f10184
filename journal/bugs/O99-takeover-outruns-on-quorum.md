# O99: with unequal timeouts, the takeover outran `on_quorum`

**Found by** a model that tested the fixes on the clients' side.

**How it showed.** The primary had `peer_timeout` 2 s, and the secondary `takeover_timeout` 3 s. When the primary was cut off, the secondary ran `on_promote` after 3.0 s, and the primary suspended its VMs after 3.9 s.

**Cause.** Each node checked its own two values, but the race is between the primary's `peer_timeout` and the secondary's `takeover_timeout`.

**Fix.** Each hello says how long the receiver must wait for the sender: six times the sender's `peer_timeout` if it has `on_quorum`. The secondary waits at least that long, and keeps the value in the run directory for its next process.
This replaces the refusal of a short `takeover_timeout` beside the hook, which also made `status` and `vms stop` fail on a `node.toml` of an earlier release.

**Cost.** With such settings, the takeover from a dead primary is later than `takeover_timeout` says.

**Second fix.** A primary that restarted with a longer `peer_timeout`, and was cut off before its first hello, was given only the time of its earlier settings.
The run directory now keeps the `peer_timeout` with which the node was last in sync. Until it is in sync again, it suspends its VMs after the shorter of the two.

**Failed attempt.** Twice `peer_timeout` for a primary without the hook. Nothing needs that wait, and it failed `TestTakeoverWaitsForLease`, whose takeover is deliberately early.

**Tests.** `TestSecondaryWaitsForSlowerPrimaryToSuspendGuests` and `TestPrimaryWithUnannouncedTimeoutSuspendsGuestsBeforeTakeover` in `test/simulation`.
