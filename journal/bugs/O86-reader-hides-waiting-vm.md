# O86: a shared read-only disk hid a VM that had never run

**Found by** a model that tested the fixes of the hooks. A domain's vhost-user socket is in a mistyped directory, and it also reads a volume of another VM. QEMU waits, and the pair is healthy. The fix of O57 caused it.

**Cause.** A reader counts as started, and the hooks then took a socket in any other directory for that of another pair.

**Fix.** `libvirt-domains` reports such a domain while libvirt is still starting it. `qemu-vms` reports a VM that only reads volumes of this node if one of its sockets does not exist.

**Cost.** `qemu-vms` also reports such a reader if a socket has been removed since it started. It does not report a VM that owns an NBD volume and waits for a socket in another directory.

**Tests.** `TestReaderThatWaitsForASocketInAnotherDirectoryIsWaiting`, `TestReaderThatWaitsForASocketInAnotherDirectoryIsAProblem`.
