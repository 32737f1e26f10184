# S121: with hidepid, `qemu-img info` took the disk from a running VM

**Found by** a model that tested the latest fixes. **State:** fixed.

**How it showed.** Root's QEMU had a volume's plain name over NBD, and had only read. `qemu-img info` opened the qualified name, and the guest's writes then failed.

**Cause.** The attempt to fix [S93](S93-hidden-tool-counts-as-vm.md) let a VM preempt a hidden process of root that had not written. Every client of the qualified name counts as a VM.

**Fix.** That attempt is undone: no client preempts an owner. Exempting only the qualified name would still have let a second VM take a running VM's disk.

**Cost.** All of S93 is open again.

**Test.** `TestHiddenHypervisorKeepsItsVolumeBeforeItsFirstWrite`.
