# L370 to L373 and S374: four ways to admit a stale save, and one to refuse a valid one

**Found by** an independent check of the save IDs, with QEMU 7.2. Each admitted VM overwrote a later flushed block. **State:** fixed.

| ID | History | Rule | Test in `test/attach` |
|---|---|---|---|
| L370 | A visible QEMU uses a name from `volume attach`, so the node dropped its identity, and saved no volume | The name only admits a visible hypervisor, which then gets a token of its own | `TestSaveOfAVisibleVMWithAURIIsChecked` |
| L371 | A hidden VM without the object has used only its second queue | Each queue's first start must be at 0, or where that queue last stopped | `TestHiddenVMThatHasUsedOnlyItsSecondQueueIsNoBoot` |
| L372 | `loadvm` in a running QEMU without the object | The same. All queues must continue, or all must start at 0: a queue that was unused at the `savevm` shows a mixture | `TestVMThatLoadsAnInternalSnapshotWithoutTheObjectIsFenced`, `TestQueuesMustAllContinueOrAllReset` |
| L373 | `allow-restore` of one volume admitted the VM to all | The permission belongs to the grant, and a VM starts only if each grant has it | `TestAllowRestoreIsNeededForEachVolume` |
| S374 | A shared read-only disk had another owner at the save, and none at the restore | `Load` makes an NBD disk that the save lacks read-only | `TestVMIsRestoredAfterTheOwnerOfItsReadOnlyDiskHasExited` |

**Limits.** The stop positions of the first 64 queues are kept. The reverse of S374 is still refused: a VM that owned a read-only disk at its save, which another VM owns now.
NBD does not say that a disk is read-only, and admitting that VM as a reader would also admit a second restore of any VM.
