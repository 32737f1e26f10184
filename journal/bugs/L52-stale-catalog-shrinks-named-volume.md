# A stale catalog shrank a named or adopted volume

**Found by** a model that tested the operator's commands.

**How it showed.** After `promote --force` with catalog files from before a growth, guests saw the old size. Growing it back zeroed their data on both nodes.

**Cause.** A growth was recovered only from the length of an image that the node had created.

**Fix.** The size comes from the volume's own metadata. The state file's block count alone was not enough: it includes a growth that was never zeroed, which would expose a device's old bytes. So the size ends where the known checksums end.

**Cost and limits.** A growth that was interrupted can appear in part. If the volume's metadata is lost too, a named image keeps the stale size. If a resync has given checksums to a range that was never zeroed, that range appears as it is.

**Test.** `TestStaleCatalogKeepsGrowthOfNamedVolume`.
