# S32: a VM that was saved soon after a daemon crash lost its recovered requests

**Found by** a model that tested the clients.

**Symptom.** On a volume with a limit, about half of the guest's writes never completed after the restore.

**Cause.** The index that `GET_VRING_BASE` returns counts the recovered requests, but a stop did not wait for those that had not been submitted again. QEMU does not save the in-flight region.

**Fix.** A stopping queue executes its recovered requests first, although QEMU has disabled it. If it cannot, the message fails.

**Cost.** A pause waits for those requests, at the rate of the volume's limit.

**Test.** `TestStopCompletesRecoveredRequests`.
