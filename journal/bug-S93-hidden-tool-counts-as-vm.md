# S93: with hidepid, root's qemu-img counted as a VM

**Found by** a model that tested the fixes on the clients' side. **State:** partly fixed.

**How it showed.** While `qemu-img convert` read a volume, its VM could not start. The tool was also refused the plain name of a reused volume.

**Cause.** The fix for [L125](bug-L125-hidden-hypervisor.md) takes each hidden process that negotiates as QEMU does for a hypervisor.

**Fix.** If such a process is root's, uses the plain name, and has not written, a client that is certainly a VM takes the volume from it.

**Cost.** Root's hidden QEMU on a plain name can lose its volume in that way before its first write.

**Left.** Root's hidden `qemu-img` and root's hidden QEMU send the same messages. Admitting both to a reused name would let an old definition boot another customer's volume, so both are refused, and the error gives the qualified name.
For the same reason, a hidden VM on the plain NBD name gets a read-only export beside such a reader.

**Test.** `TestOwnerThatMayBeAToolKeepsTheVolumeOnlyOnceItHasWritten`.

**Expected failure.** `S93-hidden-tool-is-refused-a-reused-name.py` shows the refusal of the reused name. Without `hidepid`, the command succeeds.
