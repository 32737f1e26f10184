# O31: resize lost by save

**Found by** a model that tested the clients. **State:** fixed, but for the cases under "Left".

**How it showed.** A resize of a paused VM's volume was lost by a save and a restore.

**Cause.** The restored QEMU read the new capacity before it loaded the guest, so the node announced nothing. QEMU 7.2 also notifies the guest only if its own copy changes.

**Fix.** The [recorded stop](L51-restore-vm-over-changed-volume.md) holds the capacity that the guest knew. A restored VM gets an announcement, that capacity, and then a second announcement with the current one.

**Test.** `TestRestoredGuestSeesAResizeAndIsRefusedAfterAWrite`.

**On the other node, or after a reboot,** there was no recorded stop, so the VM got one announcement, which QEMU 7.2 does not pass on. The [history of stops](L51-restore-vm-over-changed-volume.md) that both nodes store now supplies the capacity.
`TestSavedVMIsCheckedAfterASwitchoverOrAReboot` shows both cases.

**Rejected.** A made-up capacity would force the notification, but the guest could act on it. The [marker in the used ring](L151-stale-save-matches-later-stop.md) has only 16 bits, too few for a size.

**Left.** A save that precedes the volume's latest 64 stops, or the upgrade, has no recorded capacity.
A save also gets the wrong capacity if the same guest has booted since, has written nothing, and has stopped after as many requests: both stops then have the same positions and marker, and the later one decides.
That case was found when the control of the first one failed. The expected failure `O31-old-save-misses-resize.py` shows all three.

**With [tokens](../design/tokens.md).** The saved state carries the capacity that its guest knows. The first version carried the volume's, and so missed a resize during a pause, which this bug's script showed. `TestRestoredGuestSeesAResizeDuringItsPauseAfterOtherVMsHaveStopped` has the first two cases. The script keeps the third: a save without save IDs.
