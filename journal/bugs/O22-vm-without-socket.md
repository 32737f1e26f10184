# O22: a VM that waited for a missing socket counted as running

**Found by** a model that tested the hosts.

**Cause.** Both hooks took a QEMU process for a running VM, but QEMU waits for a missing socket without end.

**Fix.** The attachment record says whether the owner has started a queue, and hooks get those processes in `TWINDISK_STARTED_VM_PIDS`. `on_check` prints `waiting` for any other VM
that needs a volume. Two such results in a row are a problem on both nodes. An attached disk is not enough: with two disks, the first attaches while the second is missing.

**Cost.** A VM whose guest starts no disk for 5 to 10 s, for example because it was started paused, is a problem until it does.

**Tests.** `TestVMThatWaitsForAMissingSocketIsAProblem`, `TestDomainWithoutStartedDiskIsWaiting`. There was no failed attempt.
