# L101: A repeated removal deleted a changed file after a failed lookup

**Found by** a model that tested the fix of L74.

**Symptom.** `volume delete` could not stat the image. The operator copied another disk over it, and the next change of the catalog removed that file.

**Cause.** The failed attempt stored an empty change token, which counted as "no earlier failure".

**Fix.** Without a token, the removal stays pending and `status` warns, until the operator repeats the deletion, adopts the file or removes it. The same holds after a failed unlink on a file system with timestamps of whole seconds.

**Test.** `TestRemovalAfterStatErrorWaitsForOperator`.

**Other attempts, and what remains.** The first attempt left such a file for good, so one transient error leaked an image, which the script of L73 showed. A repeated `volume delete` cannot tell that the file was overwritten in place, and removes it.
