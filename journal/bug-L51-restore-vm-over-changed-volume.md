# L51: restore vm over changed volume

**Found by** a model that tested the manual's limits. **State:** fixed on vhost-user, for the writes that the restoring node knows of.

**How it showed.** A saved VM that was restored after another VM had written its volume overwrote those writes.

**Cause.** The node admitted the restored VM as a new one.

**Fix.** The node counts each volume's writes in the run directory, and records the count and the queues' positions whenever a VM stops its device. A new VM whose queue does not start at 0 is a restored one.
It is admitted if its positions are those of a stop with the current count. Without a recorded stop, it is admitted until the first write of the term.

**Cost.** One atomic addition for each write. A save is refused once the role has moved away and back, even if nothing was written, and also after the disk was restored from a backup.

**Tests.** `TestRestoredGuestSeesAResizeAndIsRefusedAfterAWrite`, `TestRestoredVMIsAdmittedOnlyWithoutALaterWrite`.

**Wrong guess.** The dirty log does not show a save: QEMU starts none for a paused VM.

**Left.** Writes before the latest reboot or promotion go unnoticed if the save is also that old and its stop is not in this node's record. Refusing those VMs would end `virsh save` across a reboot or a switchover.
Telling them apart needs the stop and a write count in the replicated, durable metadata, which was not tried. On NBD, a restored VM sends the same messages as one that boots.

**Two histories on NBD.** A VM writes and is saved. A second one boots, writes and is saved. Then a third QEMU restores either the first save, which must be refused, or the second, which must be admitted.
A save sends the flush and the `NBD_CMD_DISC` of any exit, NBD has no state that enters a save, and libvirt passes the file as a descriptor after `-incoming defer`. So the node sees the same messages and arguments in both.

The [marker in the used ring](bug-L151-stale-save-matches-later-stop.md) does not help across a reboot or a promotion, since the restoring node has no write count to compare it with.

**Expected failure.** `L51-restored-nbd-vm.py` restores a Linux guest on NBD, which overwrites a later VM's block. On vhost-user it does not. A reboot or a promotion in between was not tried.
