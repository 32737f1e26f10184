# L501: the offline volume of a running VM was deleted

**State:** closed. It was a race of the test, and no VM was running. The search for its kind found [L520](L520-offline-volume-of-forwarded-vm-deleted.md).

**How it showed.** `TestOfflineVolumeOfRunningVMIsNotDeleted` failed once on a002c25b, on a host with a slow disk: `volume delete` succeeded.

**Cause.** The test killed the node as soon as status showed the attachment. That precedes the end of the NBD handshake, and QEMU exits if its first handshake fails. So the volume had no client.
The node writes the VM's history between the two, and status waits for the same lock, so a slow disk releases the test and the handshake at the same moment.
With 300 ms of delay after that write, the old test failed 3 of 3 runs with the same output, and the new one none. The log of the original failure is lost, so this is the only cause found, and not proven to be that run's.

**Wrong guesses.** Status is not ahead of the stored record: `holder.Registry` stores a grant in the turn in which it gets the token, before the client has a device. The same delay inside the lock reproduced nothing in 3 runs.

**Fix.** The test waits for QEMU's PID file, and requires that its own signal ends the process.
