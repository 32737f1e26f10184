# S721: a reading VM took a volume, and its writer never started

**Fixed** with the hook service. Found by a model that wrote none of the code.

After a failover both VMs start at once. If the reader was faster, the writer got a read-only export at every attempt.

**Cause:** an NBD client does not say that it will only read, so each hypervisor asked for the token.

**Fix:** the hooks mark read-only disks in each user's list. A VM that only reads a volume which another user's definition writes takes no token, as if that VM had been first.
A sole reader still takes it, so no tool changes the volume beneath it. An order of starts was rejected: it would not help a writer that starts later.

**Tests:** `TestReaderThatStartsFirstLeavesTheVolumeToItsWriter`, `TestReadOnlyTargetTakesNoToken`, `TestUserIsReadOnlyOnlyBesideAWriter` and `TestQEMUHookMarksReadOnlyDisks`.

**Cost:** while the writer is off, tools may write beneath such a reader.

**Left:** without the hook service, with one user for both VMs, or with JSON arguments in `qemu-vms`, the first VM still takes the volume.
