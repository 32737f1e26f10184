# L151: a stale save is admitted if a later VM has issued as many requests

**Found by** a model that tested the fixes on the clients' side. **State:** fixed in 0.5.0.

**How it showed.** A VM on vhost-user is saved, booted instead, and ended. The restored save then overwrites the second boot's block.

**Cause.** The fix for [L51](L51-restore-vm-over-changed-volume.md) identifies a save by its queues' positions, which two boots of one guest often repeat. The latest matching stop decides.

**Tried and undone.** A checksum of each descriptor table identified the stop. But a restored guest runs before the node reads the tables, so valid saves were refused ([S120](S120-valid-save-refused-under-io.md)), and stale ones admitted ([L190](L190-stale-save-admitted-under-io.md)).

**Rejected without a trial.**

- Refusing a save whose positions match two stops. The valid save of the second boot has the same positions as the stale one of the first, so it would be refused in ordinary use.
- A checksum of the used ring, which only the node writes. It holds only descriptor indexes and lengths, so two boots with the same requests can leave the same ring.
- A random value in the used ring. It would identify a save exactly, but every slot may hold an element that the guest has yet to read.

**Fix.** Each stop of a queue leaves the low 16 bits of the volume's write count in the used ring's `avail_event`, which thus becomes part of the save. Only the device writes that field, so a restored guest that already runs cannot change it.
A stopped queue needs no notification, and a running one rewrites the field before it relies on one. If any recorded stop has the VM's positions, one with its marker and the current write count must have them too.

Its first version [wrote into the memory of guests that lack that field](L202-stop-marker-corrupts-guest-memory.md). Its count also began at the same value on each node and at each boot, so equal boots had equal markers.
Each term now adds a random step: `TestWriteCountsOfBootsDiffer`.

**Cost.** None for requests.

**Left.** Two stops with equal positions still match if their 16 bits do, as after exactly 65,536 writes, or if the guest does not use `VIRTIO_F_EVENT_IDX`. The ring has no other field that only the device writes.
The expected failure is `L151-stale-save-has-equal-marker.py`.

**Test.** `TestSavesAtEqualPositionsAreDistinguished` makes six saves at one position, more than the record keeps, and only the last is admitted.

**Closed in 0.5.0,** by [tokens](../design/tokens.md). Nothing compares positions: a save ID is random. Test: `TestSaveIsStaleAfterAVMWithTheSameRequests` in `test/simulation/attachments`.
