# S683: a failed end of an attachment fenced its VM later

**Found by** a model that wrote none of the code, on a9d18a25. **State:** fixed.

**How it showed.** The link failed, and the witness 1.5 s later. A VM on the secondary resumed after the outage, and the next switchover fenced it.

**Cause.** The primary logged "no holder", and that store then failed for lack of the witness. The gate kept the earlier token, and skipped each later store of it as unchanged. The next primary loaded the replica's value.

**Fix.** After a failed store, the gate skips none, and the arbiter stores the attachment again at its next tick.

**Failed.** Holding writes until that store succeeds. `TestFullDisksLetNoWritePassASaveID` requires that a failed save leaves the VM writing. So a role change within 100 ms of the end of the outage can still fence the VM.

**Test.** `TestAttachmentIsStoredAgainAfterFailedStore`, with the fault point `failed-attachment-store-is-not-repeated`.
