# S151: a planned stop during a VM's start cut its guest's power

**Found by** a model that tested the fixes of the witness and the hooks. **State:** fixed for `qemu-vms`. It came with the fix of [S145](S145-restart-during-promotion-leaves-vms-off.md), and was never released.

**How it showed.** `vms stop` or a switchover met a QEMU that was still starting. Its guest booted, ran for 45 s and was forced off, although it obeys the power button.

**Cause.** The hook pressed the button once, before the guest listened. Until S145's fix, that QEMU had died with `on_promote`.

**Fix.** The button is pressed every 5 s. Killing a QEMU that still has two processes was rejected, since a running one forks too.

**What remains,** by reading: `libvirt-domains` presses it once.

**Test.** `TestPlannedStopRepeatsThePowerButton`.
