# O35: reboot during create reports damage

**Found by** a model that tested the operator's tools. **State:** fixed.

**How it showed.** A power loss during `volume create` on a used device was reported as damage. So was one during an adoption that the primary then finished alone.

**Cause.** An uncertain write over an unknown checksum was taken for a write that a failed sync had lost. A range that has never been written has unknown checksums too.

**Fix.** A zeroing over an unknown checksum, in a region that was marked at a power loss, explains any content. A node whose peer has finished the volume alone treats its copy as blank: see [S76](S76-sole-adoption-fills-quarantine.md).

**Cost.** If a failed sync loses a guest's discard, and a power loss follows before the resync, that block is repaired without a report. Its bytes are kept.

**Tests.** The decision "The first zeroing of a used device may be lost with the power", and `TestVolumeThatOnlyCurrentPeerHasFinishedIsIncomplete`.
