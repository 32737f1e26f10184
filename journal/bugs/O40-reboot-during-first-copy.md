# O40: reboot during first copy

**Found by** a model that tested the fixes of adoption. **State:** fixed.

**How it showed.** A power loss of the secondary while it received an adopted volume was reported as damage of its disk.

**Cause.** Its image counted as one that had held the volume. After the reboot, no write explained the earlier content in the blocks that were being copied.

**Fix.** That of [S76](S76-sole-adoption-fills-quarantine.md): the image counts as blank, with the same limits.

**Tests.** `TestEarlierContentOfAbsentPeersNamedImageIsNotKept` shows that the image is blank. The finder's script, with the power loss, passes for an adoption, a creation and a rebuild.
