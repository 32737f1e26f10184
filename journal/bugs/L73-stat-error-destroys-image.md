# A failed stat erased an image, or left one

**Found by** a model that tested the operator's commands.

**How it showed.** After a transient EIO of a lookup, `adopt` removed the only image, `create` zeroed a file with data, and `delete` kept the image for good.

**Cause.** Any error of stat counted as "missing", and a missing image as a blank one. The error path of a creation removed what it believed it had created.

**Fix.** An image whose lookup fails is neither opened nor removed. That includes one that may be at another volume's path, if that lookup fails. A file that appears between the lookup and the open is refused. A failed creation removes only a file that was empty. Errors from the marker of `accept-image`, from resolving a path and from the blank check of an adoption are no longer dropped. `delete` fails while this node or a connected peer has files left.

**Cost and limits.** A failed lookup at the start makes the volume offline on a primary, and fails the start of a secondary, as a failed open does. An unfinished adoption whose first data cannot be read at the start must be deleted and begun again.

**Test.** `TestStatErrorErasesNoImage`, `TestStatErrorAtStartAcceptsNoForeignImage`, `TestDeletionFailsUntilFilesAreRemoved`.
