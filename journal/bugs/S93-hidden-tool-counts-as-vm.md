# S93: with hidepid, root's qemu-img counts as a VM

**Found by** a model that tested the fixes on the clients' side. **State:** open.

**How it shows.** While `qemu-img convert` reads a volume, its VM cannot start. The tool is also refused the plain name of a reused volume.

**Cause.** The fix for [L125](L125-hidden-hypervisor.md) takes each hidden process that negotiates as QEMU does for a hypervisor. Root's hidden `qemu-img` and root's hidden QEMU send the same messages.

**Tried and undone.** A VM preempted a hidden process of root that used the plain name and had not written. That process could be a running VM, which then lost its disk ([S121](S121-query-preempts-hidden-vm.md)).

**Rejected.** Admitting both programs to a reused name would let an old definition boot another customer's volume. So both are refused, and the error gives the qualified name.

**Expected failures.** `S93-hidden-reader-blocks-vm.py` and `S93-hidden-tool-is-refused-a-reused-name.py`. Without `hidepid`, both pass.

**With [tokens](../design/tokens.md).** A hidden `qemu-img` only reads, so it no longer keeps a VM from starting. `TestHiddenProcessesWriteOnlyWithACurrentURI` replaces that script. The refusal of a reused name remains.
