# O48: reading a crashed VM's volume cleared the problem

**Found by** a model that tested the hooks.

**Cause.** Every client with the qualified name counted as a VM, so the disconnect of `qemu-img info` was a power-off.

**Fix.** The record keeps the latest VM apart from the owner. A QEMU tool never replaces that VM, and an unknown program does not replace a hypervisor. The rules for writing are unchanged.

**What remains.** An unknown program that uses the qualified name counts as the VM of a volume that no hypervisor has used in this term, because it may be one.

**Test.** `TestToolDoesNotClearACrash`.
