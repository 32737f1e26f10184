# K02: a daemon restart gave I/O errors to libvirt's guests on NBD

**Found by** a model that compared the documents. Reproduced with a Linux guest under libvirt 9.0: two restarts gave 18 failed writes, and none after the fix.

**Cause.** libvirt passes `reconnect-delay` to QEMU only from 9.2, and QEMU cannot change that option on an open node.

**Fix.** After it has created a domain, the hook replaces each NBD node of this node that lacks the option, through QMP. It does so twice, so that the new node has libvirt's name for it.

**Cost and limits.** libvirt marks the domain as tainted.
If the replacement fails, `on_promote` fails, but its retry leaves the running domain alone.

**Second fix.** A domain from `virsh create` or `virsh restore`, and a hot-plugged disk, still got no delay. `on_check` now replaces their nodes once, and the node runs it four more times within a second after a domain opens an NBD disk.
A restart before that replacement still gives errors. So does a hot-plugged disk with other options than `volume xml` prints, since a reopening must repeat them all. Replaying the unanswered requests
in the next daemon would close both gaps. It needs a copy of every write, and a socket read cannot be recorded atomically, so it was not built.

**Tests.** `TestNBDDiskOfADomainOutlastsARestartOfItsServer`, `TestCheckGivesEachNBDDiskAReconnectDelay`.

**Rejected.** With `<qemu:override>`, the guest would write past the node that libvirt's block jobs copy. `error_policy="stop"` would pause a VM for a real read error too.

**Expected failure.** `K02-hot-plugged-nbd-disk-lacks-reconnect-delay.py` plugs a disk with another discard option, whose guest then gets errors in a restart. The disk of `volume xml` gets none. The first second is a race, and has no script.
