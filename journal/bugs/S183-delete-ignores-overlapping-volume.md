# S183: delete ignores overlapping volume

**Found by** a model that tested the last fixes. **State:** fixed.

**How it showed.** A promoted node refused a returning volume whose partition lay on a live volume's disk. `volume delete` of the returning one said that it does not exist, and the pair kept one copy.

**Cause.** A regression of the overlap check. It returned before `prepareVolumes`, which alone recorded a refused returning volume for `volume delete`.

**Fix.** `checkOverlaps` records each volume that it refuses, under the same condition. It costs nothing.

**Test.** `TestDeletionDiscardsReturningVolumeThatOverlaps`.
