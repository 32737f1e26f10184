# O75: `switchover` accepts a target whose image was just replaced

**Seen once by** a model that tested the fixes of the catalog. It has no script. **State:** open. No fix has been tried.

**How it shows.** The secondary's image was replaced by a rename, and a switchover 0.1 s later succeeded.

**Cause.** [L126's fix](bug-L126-unlinked-image-of-secondary.md) relies on a check that runs every 10 s. The secondary should look at its paths during the switchover.
