# S133: consecutive volume commands kept a peer from rejoining

**Found by** a model that tested real guest file systems. **State:** fixed. It came with the fix of [S64](S64-commands-hang-during-allocation.md), and was never released.

**How it showed.** While a client ran `volume resize` about seven times a second, a returned secondary with a slow disk never began its resync.

**Cause.** The primary sent its catalog again until no command had changed it during one application, without a bound.

**Fix.** It releases the catalog's lock for four applications, and holds it for the fifth.

**Cost.** Commands wait for the fifth, which has only the changes made during the fourth. That is long only if one of those creates a large thick volume.

**Test.** `TestMergeEndsDespiteConsecutiveCommands`.
