# S723: one unreadable definition kept every VM from restarting

**Fixed.** Found by a model that wrote none of the code.

A dangling link among the survivor's definitions left its list of VMs empty, so a failover started none.

**Cause:** both hooks ran one `sha256sum` over all files, and failed the check with it. So did their lists of each user's volumes.

**Fix:** each file has its own digest. That of an unreadable one includes the node's name, so `status` shows a differing definition, and only its own start fails.
The node still discards the lines of a failed check: a partial list would let the primary boot a VM that is off.

**Tests:** `TestUnreadableDefinitionHidesNoOtherQEMUVM` and `TestUnreadableDefinitionHidesNoOtherDomain`.
