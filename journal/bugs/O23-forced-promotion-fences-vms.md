# O23: a forced promotion fenced the node's VMs, and never restarted them

**Found by** a model that tested the hosts.

**Cause.** The promotion begins a new term without a demotion. So no `on_demote` ran, and `on_promote` left the old processes alone.

**Fix.** If a new term finds a running hypervisor as the owner in a volume's record, and no volume has a VM of the new term, the node runs `on_demote` before `on_promote`.
If the daemon crashes between the two, the VM shows as a problem through [O22](O22-vm-without-socket.md). **Cost:** those VMs get a power cut, but they had lost their disks already.

**Test.** `TestForcedPromotionRestartsTheVMsThatItFences`. There was no failed attempt.
