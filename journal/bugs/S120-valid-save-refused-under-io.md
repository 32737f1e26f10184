# S120: a valid save was refused if its guest was doing I/O

**Found by** a model that tested the latest fixes. **State:** fixed.

**How it showed.** A guest with 16 queues and five writers was saved and restored, without a fault. The node disconnected it as stale, and it ran on without a disk. A second restore of the same file was admitted.

**Cause.** The attempt to fix [L151](L151-stale-save-matches-later-stop.md) identified a save by checksums of the descriptor tables. QEMU 7.2 resumes the guest without waiting for the node to start the queues, so the guest changed the tables first, and they matched no stop.

**Fix.** That attempt is undone. A save is identified by its queues' positions, which QEMU sends, and a running guest cannot change.

**Cost.** L151 is open again.

**Test.** `TestValidSaveIsAdmittedIfItsGuestRunsBeforeTheQueueStarts`. The attempt's own test had used the position as the checksum, so it could not show this.
