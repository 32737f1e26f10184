# O31: resize lost by save

**Found by** a model that tested the clients. **State:** fixed.

**How it showed.** A resize of a paused VM's volume was lost by a save and a restore.

**Cause.** The restored QEMU read the new capacity before it loaded the guest, so the node announced nothing. QEMU 7.2 also notifies the guest only if its own copy changes.

**Fix.** The [recorded stop](bug-L51-restore-vm-over-changed-volume.md) holds the capacity that the guest knew. A restored VM gets an announcement, that capacity, and then a second announcement with the current one.

**Test.** `TestRestoredGuestSeesAResizeAndIsRefusedAfterAWrite`.

**Left.** After a reboot or on the other node there is no recorded stop, so the VM gets one announcement, which QEMU 7.2 does not pass on. A made-up capacity would force it, but the guest could act on that.

The [marker in the used ring](bug-L151-stale-save-matches-later-stop.md) has only 16 bits, too few for the size that the guest knows. So on the other node, a guest that has seen the resize and one that has not still look the same.
A fix needs the recorded stop in replicated metadata, which was not tried.

**Expected failure.** `O31-resize-lost-by-save.py` restores the VM on the other node, where it keeps the old size. On the same node it sees the new one.
