# S124: a volume that is a backing store got no reconnect-delay

**Found by** a model that tested the fixes of the hooks. A domain has a local qcow2 overlay on an NBD volume. When the daemon was down for 13 s, or was killed during a request, the guest got I/O errors. The fix of K02 (01a4f00) caused it.

**Cause.** Before libvirt 9.2, `libvirt-domains` sets the delay itself. It looked only at the `<source>` directly below a `<disk>`, and gave no warning if none matched.

**Fix.** The hook handles every `<source>` of the volume at any depth. The index of a backing store's block node is an attribute of `<backingStore>`.

**What remains.** A backing store that is not in QEMU's command line gets only the warning (K02).

**Test.** `TestBackingStoreGetsAReconnectDelay`.
