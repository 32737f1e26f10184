# L53: An adoption after a lost catalog dropped logged writes

**Found by** a model that tested the operator's tools. The simulator showed the same with a restored catalog: see [failing seeds](../design/failing-seeds.md).

**Symptom.** A sole node crashed and lost its catalog. After the runbook's adoption, 16 of 50 acknowledged blocks had their older version, although the group log was intact.

**Cause.** Payloads are keyed by volume ID, and only the catalog tied that ID to an image. The adoption gave the image a new ID.

**Fix.** The state file records the image's path and identity. `volume complete` and a forced promotion open each volume that has payloads and that the catalog does not supply, and replay them.
A file with another identity must match every checksum. The adoption repeats that for its own image, also under another name, and fails if the replay does.

**Rejected.** Finding the image by the payloads' previous checksums: two sparse volumes have the same zeros, so one guest's data could reach another.

**Cost.** One more snapshot when an image's path or identity has changed, and at the first start after the upgrade.

**Lost state files.** If both are lost too, nothing names the image. The adoption then succeeded without the writes. It now fails until an operator names the image, as in [L193](L193-adoption-beside-stray-block.md).

**Tests.** `TestAdoptedImageHasPayloadsOfUnlistedVolume`, and `TestAdoptionRefusesUndecidedImageUntilOperatorAssignsPayloads` in the case "lost state files".
