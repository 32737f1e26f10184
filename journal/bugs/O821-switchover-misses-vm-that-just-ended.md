# O821: `switchover` missed a VM that had just ended

**Found by** a model that wrote none of the code, through a failure of `TestSwitchoverRestartsOnlyTheVMsThatRan/libvirt-domains` in CI.

**How it showed.** A QEMU exited about 0.2 s before `switchover --restart-vms`. The VM was neither restarted nor `stopped`, and was booted when the former primary was shut down.

**Cause.** libvirt still listed the domain, so its state was `waiting`. The command stored the VMs that are `off` or `saved` only once, before the role change.

**Fix.** It does so again after the role change. **Cost:** one more run of `on_check` on each node.

**Test.** `TestSwitchoverStopsAVMThatEndsBeforeTheRoleChange`. The original script and its control pass.

**What remains.** The pair still forgets `off` with a silent node, so a VM that ends after the command is booted by the shutdown, as documented. Storing `off` when it is seen would also fix O713.
