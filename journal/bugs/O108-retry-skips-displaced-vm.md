# O108: a retry of `on_promote` skipped a displaced VM whose start was aborted

**Found by** a model that tested the fixes of undecided ranges and hooks. **State:** fixed. The fix of [O104](O104-retry-starts-powered-off-vm.md) had caused it.

**How it showed.** Two libvirt domains shared a read-only NBD volume. libvirt aborted the first start of one, and the other then opened the volume. The retry succeeded without starting the first.

**Cause.** A retry made its exception for a VM that has attached over NBD and not written only for a volume's latest VM. Every displaced VM counted as powered off.

**Fix.** A displaced VM keeps `MayNotHaveStarted`, and a retry applies the same rule to it.

**What remains.** The limit of O104 now holds for a displaced VM too: one that has only NBD disks and has exited without writing is started again by a retry.

**Tests.** `TestOnlyAWriteShowsThatADisplacedNBDVMHasStarted` covers the recorded state. The finder's script, which needs libvirt, passes.
