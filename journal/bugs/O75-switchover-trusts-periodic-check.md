# O75: `switchover` accepts a target whose image was just replaced

**Seen once by** a model that tested the fixes of the catalog. It has no script. **State:** fixed.

**How it shows.** The secondary's image was replaced by a rename, and a switchover 0.1 s later succeeded.

**Cause.** [L126's fix](L126-unlinked-image-of-secondary.md) relies on a check that runs every 10 s.

**Fix.** The primary has the secondary look at its paths before it stops the VMs, and again afterwards. An image that was moved back no longer causes a refusal either.

**Cost.** Two round trips, each with a `stat` of every image.

**Test.** `TestSwitchoverChecksImagePathsOfTarget`.
