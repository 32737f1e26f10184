# L748: The image that a rejoin keeps lacked its last writes

**Found by** a model that wrote none of the code.

**How it showed.** A pair lost power within 50 ms of small flushed writes. The promoted node lacked the volume, so the rejoin renamed the peer's image to `NAME.img.ID.kept`, and erased the log that had those writes.

**Cause.** The deletion closed the replica while its payloads awaited table A.

**Fix.** Before a tombstone applies to an image that stays, the image is completed, also if its volume is not open, and so is that of a volume which both catalogs lack. The replaced bytes go to the quarantine.
The payloads go there instead if the image is absent or fails, or if the log is known to be old. If neither takes them, the rejoin waits.

A named image that an operator has deleted gets only accepted payloads, and the quarantine the others: the device may have another use by the time that a crashed node returns.

**Cost.** A rejoin can wait for room in the quarantine.

**Tests.** `TestKeptImageHasLoggedWrites`, with the fault point `deletion-leaves-image-incomplete`, `TestLoggedWritesOfAbsentKeptImageGoToQuarantine` and `TestImageThatBothCatalogsLackHasLoggedWritesAfterRejoin`.
