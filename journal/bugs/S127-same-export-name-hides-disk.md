# S127: an export of another server hid a volume with its name

**Found by** a model that tested the fixes of the hooks. The first disk of a domain is the export `base` of qemu-nbd, and the second is the volume `base`. When the daemon was down for 13 s, the guest got I/O errors. The fix of K02 (01a4f00) caused it.

**Cause.** `libvirt-domains` selected a `<source>` by its export name, and compared only the first match's socket with the node's. So the volume got no reconnect-delay.

**Fix.** The hook handles each match whose socket is the node's.

**Test.** `TestExportOfAnotherServerDoesNotHideAVolumeWithItsName`.
