# `volume resize` erased data beyond the end of the volume

**Found by** a model that followed leads from reading the code.

**How it showed.** The secondary's named file was larger than the adopted image. A growth zeroed the rest, and kept nothing.

**Cause.** Nothing looked at the added range.

**Fix.** Before it grows an adopted image or a named file, each node reads that range, and refuses data until `accept-image`. That includes a peer that was away. Refusing every image was rejected: `create` names a whole device to be erased, and its growth over old bytes is documented and tested.

**Cost and limits.** Other volume commands wait for that read, which skips holes. An adopted logical volume that is extended with used extents needs `accept-image` on each node. The growth of a created volume on a device still erases what is there.

**Test.** `TestGrowthErasesNoDataUntilAccepted`.
