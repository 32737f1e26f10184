# O78: a deleted import leaves its image

**Seen once by** a model that tested the fixes of the catalog. It has no script. **State:** open. No fix has been tried.

**How it shows.** A node was killed during the deletion of an unfinished import, and the image file stayed in `volumes/`. The cause is not known.
