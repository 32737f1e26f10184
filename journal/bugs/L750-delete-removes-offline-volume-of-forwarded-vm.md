# L750: the offline volume of a forwarded VM could be deleted

**Found by** a model that wrote none of the code. **State:** fixed. 0.5.0 has it.

It is the same bug as [L520](L520-offline-volume-of-forwarded-vm-deleted.md), whose fix and `TestOfflineVolumeOfVMOnTheSecondaryIsNotDeleted` already made its script pass.
[L690](L690-delete-ignores-forwarded-reader.md) has since replaced that special case by one rule for exported and offline volumes.
