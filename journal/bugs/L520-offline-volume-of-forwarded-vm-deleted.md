# L520: the offline volume of a VM on the secondary could be deleted

**Found by** reading, in the search for [L501](L501-offline-volume-of-running-vm-deleted.md). **State:** fixed. No release has it.

**How it showed.** A primary that served alone restarted without one image. `volume delete` then deleted that volume, although a VM on the other node had it. A rollback has the same check.

**Cause.** The check asked the arbiter for the attachment, which that knows only for exported volumes, and took none for an answer.

**Fix.** For any other volume the peer's report decides. Until the first report of a promotion, or `takeover_timeout` of silence, the volume counts as attached. `TestOfflineVolumeOfVMOnTheSecondaryIsNotDeleted` fails without it.
