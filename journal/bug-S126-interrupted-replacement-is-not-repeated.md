# S126: an interrupted replacement of a block node is never repeated

**Open. Found by** a model that tested the fixes of the hooks. The daemon stops while `on_check` gives a reconnect-delay to the NBD disk of a domain from `virsh create`. The pair is then healthy, but later restarts give the guest I/O errors. It needs libvirt before 9.2, and ends when the hook starts the VM again.

**Cause.** `libvirt-domains` makes its markers before the first `blockdev-add`, and removes them only if that command fails. The marker `incomplete` serves to delete nodes after an unplug, and never resumes the replacement.

**No fix was tried.** One must find out from QEMU which of the six commands have run, and must tell a killed hook from one that still runs, which needs a lock.

**Test.** The expected failure `S126-interrupted-replacement-is-not-repeated.py`. The finder's script raced with the hook; this one blocks the first command.
