# L122: a deletion dropped flushed writes of a named image

**Found by** a model that tested the operator's tools. **State:** fixed.

**How it showed.** On a sole node, `volume delete` right after a flush left a named image without the last writes, although the command promises to leave it with its content.

**Cause.** Closing a volume only stopped the write-back, and the group log then dropped the deleted volume's payloads.

**Fix.** An image that outlasts its volume gets its logged writes first. The command fails, and deletes nothing, if that fails. A node that learns of a deletion, or sets a superseded image aside, does the same and logs a failure.

**Cost.** A volume whose named image exists and cannot be written cannot be deleted while it has logged writes. One whose image is gone can.

**Test.** `TestNamedImageHasLoggedWritesAfterDeletionOnSoleNode`.
