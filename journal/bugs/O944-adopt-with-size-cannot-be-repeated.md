# O944: `volume adopt --size` could not be repeated after its growth had failed

**Found by** a model that wrote none of the code. **State:** only the advice is corrected.

**How it showed.** The adoption ended, and the growth was refused. The repetition failed, since the volume existed. The error advised `volume resize`, which left the volume without the command's limits.

**Cause.** The command makes three calls, and the first refuses a ready volume.

**Fix.** The error says that the size and the limits are missing, and to repeat the command with `--if-not-exists`, which sets both.

**What remains.** The unchanged command is still refused. A `--size` below the image's is refused only after the adoption, and `--if-not-exists` sets the limits of an existing volume.

**Test.** `TestAdoptionWithSizeIsRepeatedAsAdvised`.
