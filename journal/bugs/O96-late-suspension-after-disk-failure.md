# O96: after a disk failure, `on_quorum` ran under 1 s before the takeover

**Found by** a model that checked histories against every promise. **State:** fixed. 0.3.0 has it too.

**How it showed.** The primary's disk filled, and `on_quorum` started 0.67 to 0.85 s before the peer's `on_promote`.

**Cause.** The peer then takes over without waiting for `takeover_timeout`, but the primary still waited for `peer_timeout`, in which it hopes to exclude the peer.

**Fix.** A primary that has stopped serving for a disk error suspends its VMs at once. The finder's script measured 1.07 s in one run. Nothing enforces that margin: it is the duration of the takeover.

**Test.** `TestPrimaryWithFailedDiskSuspendsGuestsAtOnce`.
