# S125: a VM that only reads a volume got no reconnect-delay

**Found by** a model that tested the fixes of the hooks. Two domains share a read-only NBD volume, and the second comes from `virsh create` or `virsh restore`. A restart of 1 s gave its guest read errors.

**Cause.** `TWINDISK_NBD_DISKS` listed only owners, and only a writable connection triggered an early `on_check`.

**Fix.** The list of a volume's users has the time of each attachment. The variable includes readers, and their connections trigger `on_check` too, which costs a few more runs of it.

**What remains.** A read-only disk that is hot-plugged differs from what `volume xml` prints, so it gets only the warning (K02).

**Test.** `TestNBDDisksListEachAttachmentOfAReader`.
