# L128: a cancelled creation erased the peer's named file later

**Found by** a model that tested the operator's tools. **State:** fixed.

**How it showed.** On a degraded pair, Ctrl-C ended a `volume create` with a wrong path. When the peer returned, the resync overwrote all of its file with the primary's old content.

**Cause.** Only an unfinished adoption was left out of a resync.

**Fix.** So is an unfinished creation on a named image, while no command is running. Its repetition zeroes every block on both nodes.

**Test.** `TestCancelledCreationOverwritesNothingFurther`.
