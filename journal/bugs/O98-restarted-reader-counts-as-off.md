# O98: a running VM with only a shared read-only volume counted as powered off

**Found by** a model that tested the fixes on the clients' side. **State:** fixed. It came with the fix of [O90](O90-plugged-volume-starts-off-vm.md), and was never released.

**How it showed.** A VM powered off, another took their shared volume, and the first was started again. Its crash was then no problem, and a failed switchover left it off.

**Cause.** Only a new owner removed its name from the list of displaced VMs, and a reader is no owner.

**Fix.** Any NBD connection of that name removes it. With that, the finder's script shows [O101](O101-reader-misses-restart.md) in most runs.

**Test.** `TestDisplacedVMThatReturnsAsReaderIsNotOff`.
