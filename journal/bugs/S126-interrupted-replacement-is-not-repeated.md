# S126: an interrupted replacement of a block node was never repeated

**Found by** a model that tested the fixes of the hooks. The daemon stops while `on_check` gives a reconnect-delay to the NBD disk of a domain from `virsh create`. The pair is then healthy, but later restarts give the guest I/O errors. It needs libvirt before 9.2, and ends when the hook starts the VM again.

**Cause.** `libvirt-domains` makes its markers before the first `blockdev-add`, and removes them only if that command fails. The marker `incomplete` serves to delete nodes after an unplug, and never resumes the replacement.

**Fix.** The six commands can be repeated from any step, if the first may find its node present and the third may find its node gone. In each case the next command fails after any other error. So the hook need not ask QEMU how far it got.
It sets its markers only after the last command, and holds a `flock` on their directory meanwhile, which a killed hook releases.

**Cost.** A replacement that keeps failing now fails every check. A check waits up to 2 s for the lock of each volume.

**Tests.** `TestKilledNodeReplacementIsResumed` kills the hook before each command. `TestConcurrentCheckLeavesANodeReplacementAlone`.
