# O111: a VM that powered off just as another took its volume counted as down

**Found by** continuous integration. **State:** fixed. It was never released.

**How it showed.** `TestVMStaysOffWhileARescueVMHasItsVolume` failed once on a busy machine: `status` said that the VM which had powered off "is defined but does not run". The next `on_promote` would have started it.

**Cause.** Two races give that result; the log does not show which one occurred.

1. QEMU closes its disks and removes its PID file before it exits. A VM that took the volume in between erased the first one's record, because only a process that was exiting counted as displaced.
2. The daemon can read `NBD_CMD_DISC` after the process has exited and another VM has taken the volume. The first VM was then recorded as crashed.

**Fix.** A VM that has closed its volume is recorded as displaced even while it runs, and a late `NBD_CMD_DISC` clears the crash. The cost: the crash of a VM that has unplugged its only volume of this node is not reported once another VM has that volume. The tests' `powerOff` now waits for the process, not for its PID file.

**Tests.** `TestVMStaysOffIfARescueVMTakesItsVolumeBeforeItExits` holds the first window open with a real QEMU, and failed with the same message. `TestDisconnectThatIsReadAfterTheDisplacementIsNoCrash` shows the second. Both failed before the fix.
